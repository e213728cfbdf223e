Packages: roster, era. Release: 0.7. Status: current.

# A bucket that outlives its owner

A bucket had one owner for ever. If the owner's computer was off and a guest changed keys, all writes stopped. If the owner died, nobody could add a guest or undo a delete.
Choirs worked round that with an invented member whose phrase the committee shared. Whoever left the committee then stayed that member for good.

[The contributors' page](../docs/contributors/groups.md) has the design that is built. It is the second. A second party found nine faults in the first, on paper.

## What it must do

1. A **group** owns buckets, and has a quota of its own, set by a vote.
2. Each of its **managers** can share, undo and renew keys alone, on any of their devices.
3. Most of the managers can replace one, who then reads no later write, even with an altered program and an altered laptop.
4. No one person's absence stops anything.
5. No one manager, and no stolen device, can destroy what was stored before, or shorten its 30 days of history.

## The first design

It too made a group a member whose devices stand for its managers'. But each era was a fresh secret, which any manager's device drew and published by itself.
The roster has no order, so two could take one number. A number then stood for a set of secrets, eras needed a ration, and nobody could check what was wrapped to others.
Six of the nine faults came from that, or from mending it. It also had four motions, and a statement by which each device announced its key for the group.

**What changed it:** a member's eras need none of that, because the phrase fixes them all beforehand, and the phrase is at hand whenever one is needed. The same is true of a group.
Its keys must change only when a manager revokes a device or when the managers change, and somebody types a phrase for each. So a *term* fixes 64 eras, and is wrapped to its managers' phrases.

## The nine faults

| Fault in the first design | Now | Test |
|---|---|---|
| **A false wrapping** gave guests' writes to one manager alone. | An era's public key is fixed by its term, and every manager's phrase gives its secret. A false wrapping withholds it until another manager renews. | `TestAManagerWhoWrapsFalselyOrUsesTheErasUpWithholdsNothing` |
| **False earlier secrets** left a newcomer without the past. | Whoever signs a term first opens every key of every earlier one, and each newcomer must sign. | `TestNobodySignsATermThatWithholdsAKey` |
| **One manager could spend everybody's ration** of eras. | There is none. They can use up a term's 64, but the term that removes them has 64 more. | The first |
| **Resigning left a sole manager,** or two who could not remove each other. | A term has at least three, and nobody drops out of one. "Most" counts those who have left or been expelled too. | `TestMostManagersAndEachNewcomerChangeTheManagers` |
| **A removed manager has the key that signs records.** | A group always counts as having a revoked device. So each record is countersigned, and one without a present delegate's word is doubted. | `TestAGroupTakesEachManagersPhraseAndTheVotesOfAnAdmission` |
| **Two rival lists left one manager alone.** | One of them stands whole: the one that more homes have seen in force. The settlement drops the other. | `TestFormerManagersCannotReplaceTheTermThatRemovedThem` |
| **A removal could fill an epoch's list** of revoked devices. | The epoch lists the manager's *office*, which is one entry. | `TestAnEpochShutsOutAllDelegatesOfAnOffice` |
| **A restore waited for a tablet in a drawer,** which only its owner could revoke. | Most managers replace that owner, which revokes all their delegates. If they return, they get new ones. | The fourth |
| **Junk stayed for 30 days.** | Most managers can let one of themselves forget the past, for one term. | `TestMostManagersCanLetOneForget` |

## Found while mending it

- **Whoever draws a term's keys knows them.** So a manager who was about to go could propose their own replacement, and read on. A term names its author, who must stay and must have signed. No program offers a term to its author for signing.
- **An announced key can be pushed out.** Any bound on announcements lets a stolen device sign rivals until the roster forgets its true one. Holders would then refuse to repair what it had stored. So a delegate's key is derived from public facts, and nothing is announced.
- **A group's card needs a recovery key, and zero is a point of small order,** for which anybody can sign. The card has one that is not on the curve.
- **In a small cooperative a vote settles its motion at once.** That would have founded a group before its managers had signed, so such a vote is refused.

## The options that lost

| Option | Why not |
|---|---|
| A phrase for the group, split two of three | Whoever puts it together may keep it, and so may any two who were ever managers. That breaks the third aim. |
| Managers as a kind of grant, with random keys in the policy | The policy would be the only copy of the keys, and policies have no past. Uploads would also take each manager's own quota. |
| Eras numbered by a conditional write in the index | It ends honest ties, but not a dishonest manager's, and it makes keys depend on one partition being awake. |
| A panel of laptops that orders terms, as for invitations | The term before would have to name it, and may be ten years old. |
| A motion by which seniors rescue a group | One manager can do all else alone, and can copy the buckets to a new group. The keepers of most homes can pass any motion anyway. |
| A second mesh identity for each group | Each delegate would need its own links, holes and locator. |
| Seats that accept any manager as the owner | Each check of an owner, in seats, holders, snapshots, histories and rescues, would need a second case. |
| The group's buckets among the manager's own, under a suffix | Some 40 methods would have to be routed by name, and undo, usage and rescues would each span two owners. With a header and a key that name the group, no route changed. |

## What is left

[A second party](trust-second-party.md) has since attacked the second design. These are known:

- Until its founding is final, a group can be taken as a new member can: by somebody who has its first secret, with the votes of an admission for a rival request.
- In a race of seconds between two terms, a write can be sealed under the one that loses. Only devices that were on both lists then hold that key, and the next term that one of them proposes hands it on. If the two share a number, which takes an altered program, that write is lost.
- An expelled manager cannot act, but their phrase opens the term's keys until they are replaced. The others get a notice.
- A cooperative that runs in two parts can put a different term in force in each. Then the race above lasts as long as the split, and a restore waits only for its own side's managers.
- A group cannot raise its limit on locks, or let go of a bucket that a restore has replaced.
