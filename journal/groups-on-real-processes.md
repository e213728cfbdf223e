Packages: node, bucket, mesh. Release: 0.7. Status: current.

# A second party tries groups on real processes

Until then groups had been attacked only by reading. The model that did this had written none of their code.

## A new manager missed a restore

A restore waits for every device that its roster knows. But a term can lack only its newcomer's signature, and get that among the lost laptops, which run on apart.
**Ran,** with three homes of five lost: the new manager read the old value of a key that the others had since restored and overwritten.

| Option | Verdict |
|---|---|
| A restore refuses while a term with a newcomer is open | It costs nothing otherwise. But it misses a term that was made wholly on the other side, and one that this side has dropped for a rival. |
| A newcomer compares rosters before signing | The order is wrong. A restore can begin between the comparison and the signature. |
| A new manager's device compares rosters once, as a recovered device does | Built. It is the same case: a device that a restore cannot know of. |

The device notes the office for which it has done so, since a manager can go and return while it sleeps. Those who have managed from the founding on are known to every side, and do not compare.
One `keyroute rescue proceed` answers for the member and all their groups.

**The cost:** where a recovered device must ask its member, as at night or after many laptops have been replaced, so must a new manager's. Until then it refuses the group's buckets. The other managers go on.

`TestANewManagerMissesNoRestoreOfTheGroup` plays the split, and needs `-splits`. It failed before the fix. `TestANewManagerWhoCannotRuleOutARestoreIsAskedOnce` is in the gate.

## A removed manager read on as a guest

A manager can also be a guest of the group's bucket, by design or from before they managed. **Ran:** the command said that they could read nothing later, and then gave them the new keys among the other guests.
They read and wrote on. The manual did tell the last signer to look for that, but a script does not look, and a newcomer does not know.

A policy that leaves an old era now loses the grants of those who have been removed since that era. The others can share with them again.
A removed manager may still have shared with a friend, so the guests are still shown. `TestARemovedManagerDoesNotReadOnAsAGuest` has it.

In the same list, the command for a new code for everyone lacked `--group`. Typed as it was printed, it would have shared the manager's own bucket of that name with every member.

## What held

Each was run once, with three laptops on loopback and unaltered programs.

| Tried | Result |
|---|---|
| A manager with two devices is removed while both write | All 42 acknowledged writes were read by the new manager. None of the removed one's was acknowledged afterwards, and both devices got 403 for every later read. |
| Those devices are destroyed | The others added a guest, and undid a delete. The undo exits with 1, as it does near any write of a revoked device's. |
| A manager is replaced on the page, in Chromium and then in Firefox | The new one confirmed the guests and stored a file, which the old one could not read. |
| Two managers share, renew, and then unshare and rekey, at once | Both guests stood, and the one who was unshared read nothing later. |
| A manager sleeps through three renewals | Their first read on waking was right. |
| Two rival terms get their last signatures at once | One stood on all four devices that were asked. The other's signer was told. |
| Four kills during a renewal, two of them with all laptops | After all of the above, two managers read all 381 acknowledged writes, and a guest all those of their bucket. |
| Three managers fill a quota of 20 MB at once | It took 20 MB. Their own quotas were untouched, the charge outlasted a change of managers, and deletes freed it. |
| A member leaves, with every manager off, and a bucket is shared with all | Guests read on. Their writes got 503 until a manager's device had run for a second. After a change of managers, the old code opened nothing. |
| One sheet, one twice, two of different sets, another member's, two words swapped | Each was refused with its cause. Each pair renewed the group's keys, and one pair set up a device that read its bucket. |
| Two devices save a list at once, and somebody on it leaves | Both lists stood, and shared a group's bucket with the rest. |

## Our own Ed25519

Given the library's scalar and prefix, the derived signer makes the library's signatures byte for byte, for 300 keys and lengths. The library accepts those of derived keys.
The tables agree with it on all 6,084 pairs of 78 odd encodings as key and nonce: unreduced, of small order, or off the curve. Keys with a part of small order and unreduced scalars were tested already. No difference was found.
