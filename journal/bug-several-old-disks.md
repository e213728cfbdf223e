# Two disks restored from backups agreed on an old version

**Found by** a model reviewer of the manual, which admitted it.

**How it showed.** In simulation. A write was on three seats of five. Two of those were restored while the third was off. With the other two they made a quorum, and the write was gone.

**Cause.** A quorum of restarted seats allows for one disk that has gone back in time, and no host looked for signs that its own had.

**Fix, in part.** On Linux a host now sees two signs. The note in memory may name a commit that the file lacks. Or the file may have been made later than the one whose time of making it records, in the same place.
The commit that opens such a file marks every seat as blank, and forgets the earlier runs. It then counts as an empty disk, of which a quorum allows for any number. A rescue can still use its records.

**Test.** `TestTwoRestoredFilesLoseNoWrite`, which has a guard. The tests' `Restore` writes over the file, so that those of one old disk still meet one that is not seen.

**Cost.** A partition with several such files needs a rescue, even if they lack nothing, unless the notes in memory show that or [all its seats answer](bug-copied-folders.md). A directory that is copied to another path is not suspected.

**Still open.** An image, restored with a reboot, is bit for bit the disk that a power cut would have left at the time of the backup. So is a file that is written over. macOS and Windows backups restore a file's time of making, so it is not used there.
Only other hosts could tell, and the seats that the write missed know nothing of it. Allowing for two such disks takes all five seats after every power cut. Among three seats both holders of a write can be among them, and nothing helps:
`TestTwoOldDisksGiveNoOldAnswer`.
