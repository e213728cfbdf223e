# A restore that was moved to another disk takes its own files for edited ones

**Open. Found** by a model tester of the fixes. After `mv` of an unfinished restore to another file system, the next run names files that nobody has changed, and exits with 1.

**Cause.** [The check for edits](bug-resumed-restore-overwrites-edit.md) goes by when a file was last written or moved. A copy gives every file a new such time, and restic has not yet dated those that it was writing.
The files' own dates cannot excuse them: a copy that the member edited during the first run, and moved in later, has just such a date. To go by that would bring the loss back. It takes a list of what restic has left, which was not built.

**Test.** `TestARestoreGoesOnAfterItsFolderWasMovedToAnotherDisk` is the expected failure.
