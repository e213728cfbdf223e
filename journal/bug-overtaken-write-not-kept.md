# A write that a plain one overtook can be acknowledged, and missing from the history

**Open.** It came with the fix of [overtaken-write](bug-overtaken-write.md). Release 0.5 answered such a write with 503.

**Found** by a model reviewer of the changed tests: `lab/swapmodel` had stopped demanding that the history shows such a write.
With that demand, 594 of 30,000 seeds fail: 518 with seats of 0.5, and 76 with seats that trace. The reviewer saw it in the index package too, on seats of 0.5. Nobody has tried it on real processes.

**Cause.** A rival's bar stops a write with no condition, and a plain write with a higher stamp takes effect. `replaced`, in package index, then counts the first as made just before the second, even if no majority has its record.
Every read is right, as the two writes overlapped. But the history need not have the first, so an undo cannot bring it back, against P12.

**What was considered.**

| Idea | Outcome |
|---|---|
| Succeed only if a majority has stored the record | In the reviewer's run of the model, seeds 22,021 and 24,729 still fail, for a reason that nobody has found. Where the seats that answer differ, the write ends in 503. |
| Write it again | Somebody may have read it, and would see it twice. The model's fault `ReplacedIsMadeAgain` shows that. |
| Have a majority keep the record in its past before the answer | Not tried. It needs another round, and a rule in the model first. |

**Test.** `TestTheHistoryShowsEveryAcknowledgedWrite`, which is expected to fail.
