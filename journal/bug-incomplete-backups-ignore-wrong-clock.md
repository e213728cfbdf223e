Packages: backup. Release: 0.6. Status: current.

# With no complete backup, `latest` meant one of a fast clock

**Found** by a model tester of the clients. No backup was complete, as a folder had a link. After one with the clock a year ahead, `restore latest` always gave that one, and exited with 0.

**Cause.** Only a complete backup was given [a spell](bug-clock-reset-twice-erases-backup.md), and marked those with later dates. So the others were listed and thinned out by their dates alone.

**Fix.** Every backup does both. One that is not complete marks only its like, so that it cannot change which complete one counts as the latest.

**Test.** `TestBackupsThatAreNotCompleteAreOrderedAndThinnedAsTheyWereMade` fails without the fix.

**Cost.** One more listing for each backup that is not complete. If the node stops just then, or restic refuses, that backup goes by its date. So does its place beside complete ones in the list.
