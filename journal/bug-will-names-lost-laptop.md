Packages: index. Release: 0.4. Status: replaced by [waiting for the absent seat](index-no-leaps.md).

# A will named a lost laptop rather than one whose disk failed for a moment

**Now.** Its expected failure was removed in 356c1275 (Count a rebooted disk on its keeper's word, and delete wills). The rest of this entry is from before that.

**Then open.** Found by a model tester of the latest fixes, on real processes. It came with [the fix for sick executors](bug-will-names-sick.md). No release had wills.

**How it showed.** Among three homes, one laptop was lost. A second's `blocks/` was read-only for 30 s, and meanwhile the third was shut down. When both were well again, every bucket answered 503. No answer was wrong.

**Cause.** A sick fellow counts as having gone a day earlier, so the will named the lost one.

**Why no choice of executor fixes it.** The laptop that stops knows that one fellow is away and the other sick. Either the first returns and the disk stays sick, or the first is lost and the disk recovers.
The past is the same, and each future needs the other executor. A will that named both could be inherited twice, [which forks the partition](bug-will-inherited-twice.md).

**What failed.** Without the day's handicap this case served, and the other did not. That one takes a single fault and an ordinary night, where this takes a loss and a disk fault within a day. So the handicap stays.

**Not tried.** Hosts could tell each other whether the index file still takes writes. That would spare a fault of `blocks/` alone, but not one of the whole disk.

**Tests.** `TestAWillServesIfTheFellowIsLostAndTheDiskRecovers` was the expected failure. `TestAWillServesIfTheFellowReturnsAndTheDiskStaysSick` is the other future.
