# With two wrong clocks, an undo picked the wrong version

**Fixed while the laptops' clocks are still wrong. Open otherwise.** [The first trials of undo](undo-tested.md) left it open.

**Cause.** The seats date each write, and the member names a time by another clock. The undo compared the two as if they were one.

**Fix.** The undo asks every awake seat for its time. If enough differ from the device's clock to move a ticket's median, it names each object with a write within that error of the time, and exits with 1.
It then writes only if the time is one from `history`, which is by the seats' clocks too. Such a time leaves no doubt if the seats agree with each other.
At first it wrote in any case. The test showed that a second undo could then not mend the first, whose own writes were dated before those that they replaced.

| Considered | Why not |
|---|---|
| Refuse writes whose seats' times differ | By its builders' account, that was built and taken back for its outages. The code was not kept. |
| Seal the writer's own time into each record | One wrong clock on a writer looks just like two on the seats. Undos that are right today would then exit with 1. |
| For `backdated-writes`, name each write within two minutes before the time | That is nearly every undo to a time from `history`, as the stolen device has mostly made the last true writes too. |

**Tests.** `TestAnUndoNamesWhatTwoWrongClocksMayHaveMisdated`, `TestOneWrongClockLeavesAnUndoSure`. `TestTwoWrongClocksMisleadNoUndo` and `TestTwoClocksThatWereWrongMisleadNoUndo` are the expected failures. Both want the right version, and take no warning for it.

**Times can also run backwards,** as a model tester of the clients showed with clocks under a second off. Nothing keeps a write's time above its parent's, so an undo to the later write's time takes both back.
No fix was tried. The seats would have to attest the parent's time. `TestAnUndoToATimeFromTheHistoryGivesTheWriteBeforeIt` is the expected failure.

**Cost.** One more round for the plan and one for the undo. Each waits a second if a seat is silent.
