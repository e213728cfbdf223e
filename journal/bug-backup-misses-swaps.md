# A backup can be called complete after a disk or a file was swapped

**Fixed for disks. Open for a file that dodges every pass.**

**Found** by the model that fixed the backups, by reading. Tests with real mounts then showed it, both between backups and during one.

**Cause.** A disk counted as gone only if its place was empty or no mount. Cards and sticks of one make are all mounted at one path.

**Fix.** The node notes the date of birth of each disk's top folder, and the paths of 16 of its files. A disk with neither that date nor half of those files is another. No backup is then complete until the first is back, or the folder is added again. The same test tells whether a folder was swapped during a backup.

**Cost.** A disk with no date of birth, such as a FAT card, counts as another once most of its files have been deleted or moved. Two disks that share most of their paths pass for one.

**What is left.** A file that is deleted and written anew under another name, in each of the three passes. That leaves the same traces as a browser's files that come and go, so to refuse would fail every backup of a folder that is in use. Only a snapshot of the file system would end it.

**Tests.** `TestADiskThatHasTakenAnothersPlaceIsNoticed`, `TestADiskThatIsSwappedDuringABackupIsNoticed`, `TestADiskWhoseFilesAreAllReplacedIsStillTheSame`. `TestAFileThatIsSavedUnderANewNameInEveryPassIsInTheBackup` is the expected failure.
