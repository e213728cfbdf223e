Packages: index. Release: 0.6. Status: current.

# A version that was current can be missing from the history

**Ended by the fix of [overtaken-write-not-kept](bug-overtaken-write-not-kept.md),** as far as runs can show. A model fixer found it in the index's simulator, and it was seen nowhere else.

**How it showed.** `TestDusk` reported "value 33 was current in generation 1, and has left the history". In one run its upload then counted as garbage. No read was wrong.
That was 2 seeds of about 1,100, which were 237 and 1225. A seed does not repeat its run exactly.

**Cause.** Those runs were not traced. They had epochs of three seats, and a disk that went back. An overtaken write that only such a seat had gives the same symptom.

**Evidence.** With that fix, seeds 1 to 2,900 did not show it. At the earlier rate about five would have, and none has odds of 1 in 200. That rate rests on two failures, though.
One seed failed in another way: [emptied-seat-follows-sleeper](bug-emptied-seat-follows-sleeper.md).

**Tests.** `TestAnOvertakenWriteOutlastsAChangeWithoutItsSeat` fails without that fix. `TestDusk` still checks the history.
