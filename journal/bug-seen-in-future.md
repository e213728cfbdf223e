Packages: status. Release: 0.4. Status: current.

# `status` said "last seen -3 seconds ago"

**Fixed.** **Found by** a model tester of the fixes, who saw it once.

**Cause, by reading.** A report is dated when it begins, and a laptop can be found asleep during its survey.

**Fix.** Such a laptop was seen a second ago. It cost nothing.

**Test.** `TestALaptopThatFellSilentDuringAReportWasNotSeenInTheFuture`.
