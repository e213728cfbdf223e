# A backup can be called complete after a disk or a file was swapped

**Fixed for disks. Open for a file that dodges every pass.**

**Found** by the model that fixed the backups, by reading. Tests with real mounts then showed it, both between backups and during one.

**Cause.** A disk counted as gone only if its place was empty or no mount. Cards and sticks of one make are all mounted at one path.

**Fix.** The node notes the date of birth of each disk's top folder, and the paths, sizes and dates of 16 of its files. A disk with neither that date nor half of those files, under any name, is another. Two may have been edited. No backup is then complete until the first is back, or the folder is added again. The same test tells whether a folder was swapped during a backup.

**Cost.** A disk with no date of birth, such as a FAT card, counts as another once most of its files have been deleted or edited. Two disks pass for one if they share most of their files, or have at most four, under the same names.

**What failed.** At first only paths were compared. A model tester of the fixes showed that a camera's second card then passed, and that a renamed folder made a stick another.

**What is left.** A file that is deleted and written anew under another name, in each of the three passes. That leaves the same traces as a browser's files that come and go, so to refuse would fail every backup of a folder that is in use. Only a snapshot of the file system would end it.

**Tests.** `TestADiskThatHasTakenAnothersPlaceIsNoticed`, `TestADiskThatIsSwappedDuringABackupIsNoticed`, `TestADiskWhoseFilesAreAllReplacedIsStillTheSame`, `TestACardIsKnownByItsFilesAndNotByTheirNames`. `TestAFileThatIsSavedUnderANewNameInEveryPassIsInTheBackup` is the expected failure.
