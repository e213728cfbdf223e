Packages: index. Release: 0.4. Status: open.

# Two disks restored from backups agreed on an old version

**Fixed where the restore leaves a sign, or a node that knows can be heard. The rest is [a limit](../docs/limits.md#several-old-disks): see [why](index-no-leaps.md).** Found by a model reviewer of the manual, which admitted it.

**How it showed.** In simulation. A write was on three seats of five. Two of those were restored while the third was off. With the other two they made a quorum, and the write was gone.

**Cause.** A quorum of restarted seats allows for one disk that has gone back in time, and no host looked for signs that its own had.

**Fix.** A host looks for these signs. The commit that opens such a file marks every seat as blank, and forgets the earlier runs. It then counts as an empty disk, of which a quorum allows for any number.
A rescue can still use its records.

| Sign | System | Shows |
|---|---|---|
| The note in memory names a commit that the file lacks | Linux | any restore with no reboot since the node last ran |
| The file is not the one that it records, in the same place: by its time of making, or on APFS and NTFS by its number | all three | a restore that makes a new file |
| The lock file, which nothing writes, has a new change time | Linux | a backup that was copied over the directory |

The code for macOS and Windows is compiled, and has never run.

**Test.** `TestTwoRestoredFilesLoseNoWrite`, which has a guard. The tests' `Restore` writes over the file, so that those of one old disk still meet one that is not seen.

**Cost.** A partition with several such files needs a rescue, even if they lack nothing, unless the notes in memory show that or [all its seats answer](bug-copied-folders.md).
`chown -R`, or a backup by hard links, followed by a reboot, is taken for a restore too. A directory that is copied to another path is not suspected.

**Why images cannot be told.** Take images of A and B. Let a majority that includes both acknowledge a write, which the other seats miss. Put the images back and boot, while the write's other holders are off.
Every disk and memory that answers is now, bit for bit, what it would be had A and B lost power as the images were taken, and no write been made. There the partition must go on:

- Among three seats, all three answer, so there is nobody left to wait for. No copy of the write exists. To refuse is to need a rescue after every power cut.
- Among five, four answer. To wait for the fifth is to need a rescue whenever a power cut meets one lost home, and to refuse after every power cut until the last laptop is up. Three images would defeat that too.

A file that alone is written over, followed by a reboot, differs from an image only in its own change time. A commit that a power cut tore changes that too.

| Considered | Why not |
|---|---|
| Seats remember how far each other's files had got | It shows nothing if the image is from after they last spoke. An image from two epochs back, or from before the run that the epoch names, is seen already, once a seat tells of that epoch. |
| Take a returning seat's overwrites on its word alone | New names come back so already. For overwrites it would revive a failed write after any power cut. |

**In 0.7,** four of five [wait 15 s for the fifth](index-no-leaps.md). In the first, a device that is on objects (`TestTwoOldDisksGiveNoOldAnswer`).

The lock file's change time is no longer a sign. It was empty on macOS and Windows, where a backup can change it, so a file that was written over went unnoticed there.
An empty file is now renamed after each commit instead. A restore leaves that name beside the old index, on any system, and `chown -R` is no longer taken for one. That has run only on Linux.
