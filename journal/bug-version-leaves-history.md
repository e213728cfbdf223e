# A version that was current can be missing from the history

**Open,** and seen only in the index's simulator. A model fixer found it while running fresh seeds. No fix has been tried.

**How it shows.** `TestDusk` reports "value 33 was current in generation 1, and has left the history". In one run its upload then counted as garbage. No read was wrong.
That was 1 seed of 400 (237) after the fix of [power-cut-waits-for-laggard](bug-power-cut-waits-for-laggard.md), and 1 of about 700 (1225) before it. A seed does not repeat its run exactly.

**Cause.** Not traced. The runs whose logs were read had epochs of three seats, and a disk that went back.

[overtaken-write-not-kept](bug-overtaken-write-not-kept.md) gave the same symptom, and may be the whole cause. With its fix, 225 runs of those two seeds passed. That proves little, as they were not repeated without it.

**Test.** `TestNoVersionLeavesTheHistoryAtDusk` is the expected failure. It plays seeds until one fails.
