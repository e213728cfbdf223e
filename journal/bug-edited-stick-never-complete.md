# A stick whose files were edited is taken for another disk

**Open. Found** by a model tester of the fixes. Each later backup is called not complete, until the folder is added again.

**Cause.** [The check for swapped disks](bug-backup-misses-swaps.md) knows a disk with no date of birth by its files' sizes and dates. Edited files look just like a camera's second card, which has other files under the same names. The check stays, as a false "complete" is worse. The volume's serial number would tell the two apart, but each system gives that in its own way.

**Test.** `TestAStickWhoseFilesAreAllEditedIsStillTheSame` is the expected failure.
