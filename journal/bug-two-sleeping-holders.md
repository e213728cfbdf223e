Packages: block. Release: 0.6. Status: current.

# A small PUT took 2.4 s if two of its holders had just gone to sleep

**Found** by CI: the slowest PUT of `TestAnEveningOnShapedLines` took 2.357 s, where the limit is 2 s.

**Cause.** Volumes are drawn at random, and in about one run in twelve a gateway's had both of the test's sleepers. Presence had told of neither yet.
The block waited 0.5 s for the first, 0.5 s for the second, and then a last second for both, before the writer looked for another volume. If the block went by way of a holder, that holder waited too, and the PUT took over 3 s.

The traces showed a second fault. A transfer counted from the latest ping of its host, and each later transfer sent a new one. So in a stream of small writes, one sleeper held the first of them up for 3 s.

**Fix.** A transfer counts from the first ping that is still unanswered. Once a small object's block has taken 200 ms, all its holders are watched at once.
If only one answers, the writer looks for another volume while the attempts go on. It moves if two holders of that one have agreed, and the old ones are still silent.

| Runs of the test | Over the limit | Slowest PUT |
|---|---|---|
| 0.5 | 2 of 30 | 2.40 s |
| Before | 9 of 120 | 2.45 s |
| After | 0 of 381 | 1.21 s |

**What was rejected.** Dropping the last wait. It is what carries a block over a flap of the writer's own line, and among three homes there is no better volume.
Large objects stay as they were: they have the time, and each move can leave a stray block.

**What failed.** A model tester of the fix found that a small PUT then rode out only 6 s without two homes, where it had ridden out 8. The early search had used up the time of the later one. They are now separate (`TestTheEarlySearchForAVolumeTakesNothingFromASmallObjectsPatience`).

**What is left.** The test's slowest GET was 0.80 s in 477 runs, where the limit is 1 s. The two slowest asked a laptop that had just gone to sleep, and then waited about 0.5 s for a relayed source.

**Cost.** A ping to each quiet holder of a small block that is late, a few times a second. And a shorter pause of two holders now [leaves a block behind](bug-moved-block-stays.md).

**Tests.** `TestASmallObjectLeavesAVolumeOnceTwoOfItsHoldersSleep` and `TestLaterBlocksDoNotHideASleeperFromAnEarlierOne` fail without the fix. `TestASmallObjectKeepsItsVolumeWhileTheWritersOwnLineFlaps` guards against moving too readily.
