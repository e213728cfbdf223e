# A restore that was run again replaced the member's edits

**Fixed between runs.** Found by a model tester of the clients. What is left is `edit-during-a-restore`.

**How it showed.** A restore was interrupted, and the member worked on a document in its unfinished folder. The next run put the backup's version back, and exited with 0.

**Cause.** restic cannot tell an edited file from one that it has half written.

**Fix.** A file in the folder notes until when restic may have written. A run refuses to go on while a file of the backup has been written or moved there since, and names it.
The first fix kept that note under the folder's path, and went by the date that a move keeps. A model tester got past both.

Another moved a whole folder there, whose files keep their times. So a file that was last touched before the restore's folder was made counts as the member's too.

**Tests.** `TestAResumedRestoreReplacesNoEdit` and `TestAResumedRestoreReplacesNoFileOfAFolderThatWasMovedThere` fail without their fixes.

**Cost.** A run that finds such files lists the backup once more. After a power cut, a `chown`, or [a move of the folder to another disk](bug-moved-restore-refuses.md), it may name a file that restic itself wrote, which can then be moved out like any other.

**Still open.** An edit is not seen if it is made while restic runs, or within a minute of a crash. Nor is a folder that is moved there, or on Windows a file, if it was changed after the restore began, or if the disk has no dates of birth. restic dates a half-written file just as an editor does.
A hidden folder would end that, but would keep days of restored files, and their disk, from the member. It was not built.
