Packages: backup. Release: 0.6. Status: current.

# A wrong clock ended the 30 days in which an undo mends a backup

**Found** by a model tester of the clients. A backup's file was deleted, and the node saw that while its clock was reset. Once the clock was right, the warning went and a prune erased that backup's contents. A clock that leapt ahead did the same.

**Cause.** The 30 days were counted by the device's clock, which has no bearing on how long an undo is possible.

**Fix.** The finding is also dated by the clocks of the bucket's seats, and a prune asks them again before it erases anything. The device's own 30 days count from the later of the two dates.

**Tests.** `TestAWrongClockDoesNotEndTheWaitForAnUndo` fails without the fix, for both directions.

**Cost.** One more call to the seats for each examination, and for each prune after a loss. After a loss, a device prunes nothing until its clock is 30 days past the later date, which a wrong clock can put off for years.

**What failed.** At first only the seats' date was noted. A model tester of the fixes showed that laptops with reset clocks then ended the wait at once, and that a device with a fast clock never warned: `TestALossIsToldOfForThirtyDaysWhileTheLaptopsClocksAreBehind`.
