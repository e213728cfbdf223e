Packages: index. Release: 0.4. Status: current.

# Two folders that were moved to new disks stopped every bucket

**Found by** a model tester of the seats' fixes, on real processes. The fix of [several-old-disks](bug-several-old-disks.md) caused it.

**How it showed.** Among three homes, two keepers copied their laptops' folders, whole and current, to the same path on new disks. Every request got 503 until a rescue.

**Cause.** After a reboot, a new file in the old place was taken for a backup, and its seats counted as empty disks.

**Fix.** Where that is the only sign, a seat counts again once every other seat has answered in its epoch, it has merged their records, and nobody has begun to end the epoch. No seat then holds anything that it lacks.

**Test.** `TestFilesThatWereMovedToNewDisksServe`. A guard shows that `TestTwoRestoredFilesLoseNoWrite` needs them all.

**What failed.** Asking for equal digests, and not merging, left a partition stuck if the laptops were switched off one after the other, or in the middle of a write.

**Cost.** If all the holders of a write or a vote are restored, the partition goes on without it and nobody is told.

**The report.** Until then `status` advised a rescue, for as long as a seat was off. It now names that seat, and allows a minute once all answer (`TestNoRescueIsAdvisedForFilesThatWereMoved`).

**Not covered.** A partition whose seats were changing as the laptops went off can still need a rescue. So the manual says to move one folder at a time.
