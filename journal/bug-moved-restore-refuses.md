Packages: backup. Release: 0.6. Status: current.

# A restore that was moved to another disk took its own files for edited ones

**Fixed. Found** by a model tester of the fixes. After `mv` of an unfinished restore to another file system, the next run named files that nobody had changed, and exited with 1.

**Cause.** [The check for edits](bug-resumed-restore-overwrites-edit.md) went by when a file was last written or moved. A copy gives every file a new such time.

**Fix, and its cost.** [A rerun compares contents](restore-in-batches.md). `--into` also takes the unfinished folder itself.

**Test.** `TestARestoreGoesOnAfterItsFolderWasMovedToAnotherDisk`.
