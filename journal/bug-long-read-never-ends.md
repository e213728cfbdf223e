Packages: index. Release: 0.6. Status: current.

# A long read of an epoch that nobody confirmed never ended

**Found** by a model fixer: one of 1,169 runs of seed 6 of `TestChurn` hung in a read of the history. It was not shown on real processes.

**Cause.** A gateway drops the answers of an epoch that it does not believe, and asks again until it has been idle for ten seconds. The bytes of each long answer counted as progress, so it was never idle.

**Fix.** The round also ends ten seconds after it first dropped answers.

**Cost.** A long read is refused if its answers are dropped twice, over ten seconds apart.

**Test.** `TestALongReadOfAnEpochThatNobodyConfirmsEnds` failed 5 runs of 5 without the fix, and none of 30 with it.
