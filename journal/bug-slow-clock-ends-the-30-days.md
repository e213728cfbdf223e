# A wrong clock ended the 30 days in which an undo mends a backup

**Found** by a model tester of the clients. A backup's file was deleted, and the node saw that while its clock was reset. Once the clock was right, the warning went and a prune erased that backup's contents. A clock that leapt ahead did the same.

**Cause.** The 30 days were counted by the device's clock, which has no bearing on how long an undo is possible.

**Fix.** The finding is dated by the clocks of the bucket's seats, and a prune asks them again before it erases anything.

**Test.** `TestAWrongClockDoesNotEndTheWaitForAnUndo` fails without the fix, for both directions.

**Cost.** One more call to the seats for each examination, and for each prune after a loss. It does not help if most seats have wrong clocks.
