Packages: object. Release: 0.6. Status: current.

# With two wrong clocks, an undo picked the wrong version

**Fixed in 0.6 while the laptops' clocks are still wrong, and in 0.7 otherwise,** with `backdated-writes`. [The first trials of undo](undo-tested.md) left it open.

**Cause.** The seats date each write, and the member names a time by another clock. The undo compared the two as if they were one.

**Fix.** The undo asks every awake seat for its time. If enough differ from the device's clock to move a ticket's median, it names each object with a write within that error of the time, and exits with 1.
It then writes only if the time is one from `history`, which is by the seats' clocks too. Such a time leaves no doubt if the seats agree with each other.
At first it wrote in any case. The test showed that a second undo could then not mend the first, whose own writes were dated before those that they replaced.

| Considered | Why not |
|---|---|
| Refuse writes whose seats' times differ | By its builders' account, that was built and taken back for its outages. The code was not kept. |
| Seal the writer's own time into each record | One wrong clock on a writer looks just like two on the seats. Undos that are right today would then exit with 1. |
| For `backdated-writes`, name each write within two minutes before the time | That is nearly every undo to a time from `history`, as the stolen device has mostly made the last true writes too. |

**Tests.** `TestAnUndoNamesWhatTwoWrongClocksMayHaveMisdated`, `TestOneWrongClockLeavesAnUndoSure`. `TestTwoWrongClocksMisleadNoUndo` and `TestTwoClocksThatWereWrongMisleadNoUndo` were expected to fail in 0.6.

**Times can also run backwards,** as a model tester of the clients showed with clocks under a second off. Nothing keeps a write's time above its parent's, so an undo to the later write's time takes both back.
No fix was tried. The seats would have to attest the parent's time. `TestAnUndoToATimeFromTheHistoryGivesTheWriteBeforeIt` shows it.

**Cost.** One more round for the plan and one for the undo. Each waits a second if a seat is silent.

## In 0.7

Two of the options that were rejected above are taken after all, since a refusal is better than a wrong version.

- A writer whose clock is 2 s or more from the seats' notes the difference in its record. That is in the clear, as the seats must not leave such a record out of a search for recent changes.
- A write by a revoked device or a former guest counts as made at any time in its ticket's two minutes.
- If the wanted time lies within such a span, the undo changes nothing. A time from the history settles it: that names a write, so each clock is compared only with itself. A flag that names the write would have been a second way to say the same.
- The history moves a write to a millisecond before the one that replaced it, if it was dated no earlier. Having the seats sign the parent's time would have changed every promise, and would not mend the records that exist.

**Cost.** Each plan and each undo reads the history of the changed names once more, and twice if its time settles a doubt. One writer with a wrong clock now makes a typed time near its writes unusable.
A thief can cause that on purpose, but cannot stop an undo to a time from the history. A stolen device that has not been revoked is not suspected.

**Tests.** `TestTwoClocksThatWereWrongMisleadNoUndo`, `TestAWriteWithAnOldTicketIsUndone`.
