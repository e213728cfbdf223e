Packages: backup. Release: 0.6. Status: current.

# A backup can be called complete after a disk or a file was swapped

**Fixed.**

**Found** by the model that fixed the backups, by reading. Tests with real mounts then showed it, both between backups and during one.

**Cause.** A disk counted as gone only if its place was empty or no mount. Cards and sticks of one make are all mounted at one path.

**Fix.** The node notes the date of birth of each disk's top folder, and the paths, sizes and dates of 16 of its files. A disk with neither that date nor half of those files, under any name, is another. Two may have been edited. No backup is then complete until the first is back, or the folder is added again. The same test tells whether a folder was swapped during a backup.

**Cost.** Unless they have [serial numbers](bug-edited-stick-never-complete.md), two disks pass for one if they share most of their files, or have at most four, under the same names.

**What failed.** At first only paths were compared. A model tester of the fixes showed that a camera's second card then passed, and that a renamed folder made a stick another.

**Tests.** `TestADiskThatHasTakenAnothersPlaceIsNoticed`, `TestADiskThatIsSwappedDuringABackupIsNoticed`, `TestADiskWhoseFilesAreAllReplacedIsStillTheSame`, `TestACardIsKnownByItsFilesAndNotByTheirNames`.

## A file that dodges every pass

A file that is deleted and written anew under another name, in each of the three passes, leaves the same traces as a browser's files that come and go.

| Option | |
|---|---|
| Refuse | No backup of a folder that is in use would be complete. |
| A snapshot of the file system | It needs root, and ext4 has none. |
| Set changed files aside before the last pass, and store them in it | A file that rests for two passes can still dodge the third. The copies would lie under a false path. |
| **Set them aside after the last pass, in a second snapshot** | Chosen. Each file that the last survey sees is then in one of the two. |

**Fix.** That survey links or copies each doubtful file as it sees it. restic stores those under their true paths, and listings and restores show both snapshots as one. A note says that the backup has this supplement, so it is not complete without it. Every survey reads changed folders again until none has changed, as a file can dodge a survey too. After 50 rounds the backup names the folder, and is not complete. The test by dates of birth is gone.

**Cost.** One more `stat` for each folder and round. Files on another disk than the node's are copied, within half of its free room. Plain restic and devices of 0.6 show the supplement as a backup by itself.

**Tests.** `TestAFileThatIsAwayInEveryPassIsInTheBackup`, `TestAFileThatDodgesOnlyTheLastPassIsInTheBackup`, `TestASupplementStaysAndGoesWithItsBackup`, `TestASurveySeesAFileThatMovesBehindItsBackOrSaysThatItMayNot`.
