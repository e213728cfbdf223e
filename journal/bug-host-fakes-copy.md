Packages: repair. Release: 0.7. Status: current.

# A laptop that never stored its blocks counted as a copy

**Fixed.**

**Cause.** Only a host that claimed a whole volume was challenged. One that said that it differed was expected to fetch the rest, for ever. So was one that called the difference garbage, or was always too busy for a challenge.

**Fix.** A routine comparison audits every answer. A host that differs is asked for its list, and challenged on what it claims. What it admits to lack, and each challenge that it does not meet, is a debt.
After two weeks, the time that a laptop gets which cannot be reached, it stops counting. That was first `repair_wait`, which [counted honest hosts out](second-look-at-blocks.md).

**Honest hosts lack blocks too,** and each case needed a rule.

| Case | Rule |
|---|---|
| A new laptop takes days to fill | The wait begins again whenever the number has halved. |
| It has missed the night's writes | Only blocks older than `repair_wait` are owed. |
| It is busy now and then | The same block is asked for four times. |
| Blocks follow a habit over weeks | They are not owed while the displaced holder has them, or is silent. |
| It has collected garbage first | The index is asked. Nothing is sent to the host, which was the fault of [an earlier attempt](repair-attempt.md). |
| It has some of the volume | The stand-in would hand those on, and be told to fetch them again. So a comparison names such hosts, and nothing is handed on to them meanwhile. Without that, three blocks were sent some 8,000 times in a simulated day. |

**Cost.** No request waits. A volume that differs costs a list, one block read at each end and at most a poll of the index, once in each `reconcile`, or four times in a wait while it has a debt. A wrong suspicion costs one needless copy of a volume.

**What is left.** Copies are identical, so a host that fetches a block in order to answer passes. One that lacks a share of what it claims fails a challenge with just that chance.

**Tests.** `TestAHostThatNeverStoresItsBlocksStopsCounting` has five kinds of liar, and `honest_test.go` three honest hosts. `TestAHostThatKeepsHalvingWhatItLacksGoesOnCounting` and `TestAStandInFetchesNothingTwiceForAHostThatKeepsOnlySome`.
