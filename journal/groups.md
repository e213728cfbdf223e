# A bucket that outlives its owner

**This is a design. None of it is built.** A second party has tried to break it [on paper](#a-second-partys-attack).

A bucket has one owner for ever. If the owner's computer is off and a guest changes keys, all writes stop. If the owner dies, nobody can add a guest or undo a delete.
Choirs work round that with an invented member whose phrase the committee shares. Whoever leaves the committee then stays that member for good.

## What it must do

1. A **group** owns buckets, and has a quota of its own, set by a vote.
2. Each of its **managers** can share, undo and renew keys alone, on any of their devices.
3. Most of the managers can replace one, who then reads no later write, even with an altered program and an altered laptop.
4. No one person's absence stops anything.
5. No one manager, and no stolen device, can destroy what was stored before, or shorten its 30 days of history.

## The shape

To seats and holders, a group is a member who has no vote and no phrase. Its devices are **deputies**: one for each device of each manager.
So removing a manager *is* revoking those devices, and the rules for [eras](../docs/contributors/objects.md#eras), for a thief's grants and for a revocation's quorum apply as they are. Three things are new: who manages, the keys, and calls in a deputy's name.

### Who manages

| Motion | Says | In force with | Final by |
|---|---|---|---|
| `FoundGroup` | A name, a public key, a quota, and 3 to 9 managers | Each manager's phrase, and *t* votes, as an admission | The weekly settlement |
| `SetManagers` | The group, the motion that it follows, and the whole new list | The phrases of most present managers, and of each newcomer | The weekly settlement. Only a present manager can object. |
| `RescueGroup` | The same | One present manager, each newcomer, and 2*t* seniors. **It acts only once it is final.** | Two weekly settlements with no objection from any present manager |
| `GroupQuota` | The group, and a multiple of a member's quota, up to 20 | Most managers, and 2*t* seniors. Above 5, the keepers of most homes. | The weekly settlement |

- A vote on managers is signed with the phrase, as leaving is. So a stolen device has none, and revoking a device never brings a removed manager back.
- A manager who leaves or is expelled stops being one, and is left out of "most". So does one who resigns, by their phrase alone. A list may thus fall below three, and `status` then warns.
- **A sole manager can change the list alone only if the others have resigned, or their removal from the cooperative is final.** Otherwise three seniors could hand them the group by an expulsion that is later overruled.
- If two motions follow the same one, only those who are on both lists manage, and no further change counts. The settlement keeps the one that more homes saw in force, as for two camps that expel each other. Majorities overlap, so that takes somebody who has signed both.
- Once a motion is final, nothing that follows an earlier one counts. So former managers cannot fork the past.
- A group counts as so many members as it has quotas, in the limit on invented members and in the size of a share. A member manages at most 8 groups.
- With no manager left, the group has gone as a member has: guests read for 13 weeks.

### Keys

The founder's device draws the group's secret, which is era 0. It gives names and salts, and signs records. Every manager, present or former, has it, just as every revoked device has its member's.

A member's later eras come from their phrase. A group has none, so each era is a fresh secret in a roster statement:

| Field | Holds |
|---|---|
| Number | One more than the highest that its author knows, and at most 60,000 |
| Key | The era's public key, to which offers and others' buckets are wrapped |
| For | Each manager with their present era, and the secret wrapped to that era's key by HPKE |
| Earlier | Every secret of the group that the author holds and that the last era does not give, and that era's own, sealed under the new one |
| Signature | By the author's present era |

An era is **fit** if all of these hold. Nothing new is sealed under any other.

1. It is for exactly the present managers, each in their present era, and none of those eras has leaked.
2. Its author is one of them.
3. No other era that meets the first two has the same number or a higher one.

Any manager's device that finds no fit era publishes one, by itself. It does so too if it cannot open the fit one, or holds a secret which that does not give.
It seals nothing under a new era until laptops in two homes have stored the statement.

The roster has no order, so two devices can take one number. Each secret is derived from its author's era, the group, the number and the list, so one manager's devices agree.
Two managers' eras do not. Neither is then fit, and the next gives both. Something may have been sealed under each meanwhile, so **a number stands for a set of secrets, and opening tries each**. A ring gives guests the keys of all.
To keep that rare, a device waits 20 s for each manager who comes before its own in the list.

A manager may publish 32 eras, and 8 more each week. A statement whose number is more than one above any other's is ignored until the gap is filled, so nobody can use the numbers up.
Statements stay in the roster whatever becomes of their authors, as what they sealed must stay readable.

A manager's phrase recovers their own eras, and so the group's. A newcomer gets all earlier eras with the next one, from any manager's device.

### Deputies

A deputy's key is derived from its device's secret and the group. The device announces it in the roster, once. It is admitted while its device is, and while that device's member manages the group by the very motion under which it was announced or an unbroken line from that.
Otherwise it counts as revoked, for good.

A call can name a deputy as its sender, or as its receiver. Package `rpc` checks that against the roster, and gives the handler the deputy's key. So no seat or holder changes, and those that ask a member's devices for their stamps reach the deputies too.

A manager's node runs one more index client and object gateway for each group, over the same mesh, queue and cache. The group's buckets appear as `NAME-group-XXXXXXXX`, by S3 and on the page. The history names the deputy's own member and device.

### A removal, step by step

1. Two managers of three sign `SetManagers`. The third's deputies are revoked as the roster spreads, and the command waits for a quorum of each bucket's seats, as `device revoke` does.
2. No era is fit now, so nothing is sealed. The device that has cast the last vote publishes the next era.
3. The removed manager may have added a grant. So each shared bucket waits until any one manager has confirmed its guests, in the same dialog. **The removed manager's own grant is shown, and ticked to end.** A bucket that is shared with everyone gets a new code.
4. Any manager can undo what the removed one has deleted in the last 30 days.

When a manager revokes a device of their own, steps 2 and 3 follow too, and that manager confirms at once. When a guest changes keys, any manager's device renews the bucket's.

### What a group lacks

There is no phrase to sign with. So a group cannot forget its history early, allow compliance locks, or let go of a bucket that a restore has replaced. Each of those destroys data or binds space, and none is needed.
A bucket's ID includes its owner, so an existing bucket is copied into a group, not handed over.

## What an attacker can still do

| Who | Can | Cannot |
|---|---|---|
| One manager, or their device's thief, until removed | Read all, share all, delete all. Plant a policy or an era under which *later* writes of guests open for nobody else, as a member's thief can. Keep eras changing, up to their ration. | Lose an earlier write for 30 days, remove another manager, or withhold an earlier key |
| A removed manager | Read what was written before, with a laptop's help, and test guessed names | Open or sign anything later, once the writer has heard of the removal |
| Most managers | Take the group | |
| 2*t* seniors and one manager | Take a group whose other managers do not look for two weeks | Read it without that manager |

## Where to attack it

- A writer that has not heard of a removal seals under the old era. For members, the seats' reply tells it of the revocation. Does that hold when what has changed is a motion?
- A deputy's revocation follows from a motion that is not yet final. If that is overruled, its deputies stay revoked and new ones are announced. Can the roster's fold say "for good" without a clock?
- The code compares eras by number: in `trusts`, in a policy's proof, and in a snapshot's `byOwner`. Each must compare keys too, or a removed manager's era of the same number passes.
- A removed manager can go on signing eras that are not fit. They must not raise the highest number, or use a present manager's ration.
- If a manager's era has leaked and they are away, the first rule freezes the group. It should instead leave that manager out of the era until they have changed keys.
- A holder's limit for copies goes by a member's largest quota ever. That must be the group's own.

## The options that lost

| Option | Why not |
|---|---|
| A phrase for the group, split two of three | Whoever puts it together may keep it, and so may any two who were ever managers. Both give every later era. That breaks the third aim. |
| Managers as a kind of grant, with random keys in the policy | The policy would be the only copy of the keys, and policies have no past. One altered device could destroy everything. Uploads would also take each manager's own quota. |
| Eras numbered by a conditional write in the index | It ends honest ties, but not a dishonest manager's, and it makes keys depend on one partition being awake. |
| An era that needs two managers' devices | Then no manager could plant one. But a guest's change of keys would wait for two people, and one can plant a policy anyway. |
| A second mesh identity for each group | No change to `rpc`, but each deputy would need its own links, holes and locator. |
| Seats that accept any manager as the owner | Each check of an owner, in seats, holders, snapshots, histories and rescues, would need a second case. |

## The order of building

Each step can be tested alone, and all belong to `level.Fourth`.

1. The motions and deputies in the roster, with `View.Quota` by member.
2. Deputies in `rpc`.
3. Sets of secrets in `seal`, and the group's keyring in `era`.
4. The second gateway, and its buckets' names.
5. Commands and the page. The test destroys one manager's devices, and has the others replace them, add a guest and undo a delete. The removed one's keys must then open no later record.

## A second party's attack

A model that did not write the design read it, and ran nothing.

| Attack | Breaks | What would end it |
|---|---|---|
| **A false wrapping.** Nobody can check what an era wraps to another manager. An altered manager publishes a fit era that opens only for themselves, while the others are off. Guests' writes are sealed under it and acknowledged. The others' next era cannot give a secret that they never had. | 5, in spirit. The design admits it, but a member's thief must first steal, and any manager may do this unnoticed. | An era is fit only once a second manager's device has signed that it opens, or the last fit era stays in use for guests until then. |
| **A false `Earlier`.** The same goes for the earlier secrets. An honest manager who was off for two eras holds only what the latest one gives, unless each era's own wrapping still opens for them. A newcomer has nothing else. If the honest managers then resign or die, what was stored before is unreadable. | 5 | Check each secret against its era's public key, and call no change of managers done until the newcomer holds them all. |
| **The ration stops everybody.** A manager who changes their own keys makes every era unfit, and each other manager's device then spends one of its 32. After that many changes the honest ones have none left, and nothing can be sealed for a week, even after the removal. | 3, 4 | An era that follows a change of the list, or of another's keys, is free. |
| **Resigning leaves a sole manager.** Of three, one resigns and one dies. "Most" of two is both, so the last needs `RescueGroup`. Of two, each can object to every rescue, and nobody can remove a hostile one. | 3, 4 | A resignation that would leave two must name a successor, or the objection of the manager who is being replaced needs seniors behind it. |
| **A removed manager has era 0,** which signs records. Seats tell their records from true ones only by the deputy's countersignature. A restore from found records, and any record without a countersignature, must then be doubted for ever. | | Refuse a group's record that no deputy has signed, from the start. |
| **Two signatures freeze the list.** Of three managers, B signs "A and B" and also "B and C". Only B is on both lists, and so manages alone until the settlement. That takes only a quarrel between A and C. B then publishes eras for B only. | 3, for a week | While two motions compete, the earlier list manages, less those whom both remove. |
| **A removal needs room in every partition.** It revokes one deputy for each device, and an epoch [lists 64](../docs/contributors/index.md#revoked-devices). A manager may announce 32 or 256 before they are removed. The check also goes by the caller's member, and takes only a device whose revocation the roster has. | 3 | List the manager, not each deputy. |
| **A restore waits for every deputy,** as for every device of a member. So one manager's tablet in a drawer stops it, and only that manager's phrase can revoke the tablet. Its objection after old disks would stop the group's buckets too. | 4 | Most managers can revoke one deputy. |
| **Junk stays for 30 days.** A member ends that with the phrase. A group cannot, so one manager or guest can stop its uploads for a month by filling its history. | | Most managers' phrases stand for the group's. |
