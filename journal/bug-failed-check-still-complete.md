Packages: backup. Release: 0.6. Status: current.

# A backup was called complete after the check had failed

**Found by** a model tester of the members' page.

**How it showed.** The node's check failed on a deleted pack. `backup now` then exited with 0, and that backup could not be restored.

**Cause.** A failed check left only a message, which the next request or step cleared. A failed restore left nothing.

**Fix.** Either raises a stored doubt, which only [an examination](bug-complete-backup-unrestorable.md) ends. Each file that restic complained of must be read whole, so a luckier sample clears nothing. If one is spoilt though its ETag had not changed, all are read.

**Tests.** `TestAFailedCheckOrRestoreStandsUntilItIsMended`.

**Cost.** After a check that failed at night, backups are stored but not complete until those laptops wake.
