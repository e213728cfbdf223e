Packages: roster. Release: 0.7. Status: current.

# Trying to break panels, adoptions and the replay of 0.6

A model that wrote none of it read the roster's changes since 0.6, `device revoke`, and the refusal of old programs. It probed the ledger in memory.
The machine was busy, so **no real process was played**.

## Does a roster of 0.6 give the same state?

The ledger's tests of 0.6 were made to write out their statements at every ninth step, up to 250 statements and 40 founders. Both releases then folded each set, in two batches.
The comparison covered the digest, members, devices, hosts, placement, quota, motions in force, last settlement, week and level. The probe was not kept, as it needs both trees.

| Sets | Level | Same state | Same digest |
|---|---|---|---|
| All that was signed | 3, and four at 4 | 906 of 906 | 906 |
| All that was signed | 1 and 2 | 413 of 413 | 357 |
| What 0.6 keeps on disk | 1 and 2 | 413 of 413 | 413 |

So stored rosters replay alike, and the two releases agree at level 3. Only five sets were of level 2.
Below level 3 this release keeps a revoked device's last word, which 0.6 drops. That is the only rule found that differs there, and so the likely cause of the 56 digests. A trial refuses to run there, but an install by hand does not: `by-hand-below-level-3`.

At level 3 the two propose different weekly settlements while a motion on a home has six seniors and not most homes. All follow whichever gets most homes, so that can delay a settlement, and splits nothing. This was only read.

## What broke

Each test failed before its fix. No cost was measured.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A second claim of an adopted laptop undid three settled weeks of six, on every node. It takes that laptop's key and a member. | An adoption was kept only for the leading claim. Without it, the laptop's ballots proved nothing. | Any claim keeps it. | `TestASettlementThatAnAdoptedLaptopHasSignedStays` |
| One laptop of a panel put an admitted member out, with no second user. | The roster kept its two countersignatures with the lowest IDs, even for made-up admissions. | Each admission that the roster holds has room of its own. | `TestALaptopCannotCrowdOutItsOwnCountersignature` |
| An altered keeper's adoption counted at level 3, so that the two releases would have had different hosts. | Only the command looked at the level. | The ledger keeps none below level 4. | `TestNoAdoptionCountsBelowLevelFour` |

A wrong guess was that a lapsing hand-over would undo settlements with nobody altered. An heir's laptop signs none for them until the hand-over is settled.

A laptop that countersigns two users still puts one out: `panel-signs-twice`. Four signatures of five would end that, but a panel of three would then need all its laptops.
An altered member can also name a panel below level 4. Laptops of 0.6 then admit its user, and the others do not until that is settled. That was only read.

The other remainders now have rows: `revocation-misses-seats`, `old-keeper-revokes`, `wrong-release-stays` and `first-wave-gone`.
Reading found nothing in the rule for seniors, or in the refusal of 0.6.

## The proofs

| Limit | Verdict |
|---|---|
| `one-liar-among-three`, a hidden write | It holds. |
| The same, a thief's record | **It fell.** It covered only records from before level 4, and [a stored ticket](one-liar.md) ends the rest. It is now part of `revoked-with-a-seat`. |
| `most-seats` | It holds for a delete, which it now says. A PUT leaves blocks on honest laptops. |
| `thief-before-revocation`, and a reader who passes contents on | They hold. |
| `several-old-disks` | It holds for the disks that can be reached, which it now says. It rests on the promise that service returns unaided, since to wait for every node would end most of its cases. |

## The changed tests

The lists for [releases](changed-tests-0.7-releases.md), [one liar](changed-tests-0.7-quorum.md) and [leaps](changed-tests-0.7-disks.md) were read, and compared with the names of the tests that have gone.
Only the diffs of last words, revocations and false snapshots were read too. These are less strict than before:

- `TestARevokedDeviceWritesNothingThroughLaptopsThatCannotHear` would pass if the revocation succeeded only once every laptop had heard.
- `TestEmptyPartitionsOutlastManyQuickRestarts` allows 10 s more.
- Two rebooted homes of three could go on by their keeper's word below level 4. They now wait, and that test is gone.
- Over a dozen tests of liars and old disks run only at level 3. Fewer tests take their place at level 4.
- The two tests of real laptops of 0.5 that had gone back or been left behind have no successors for 0.6 in `e2e/releases`.
