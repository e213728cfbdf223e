Packages: backup. Release: 0.6. Status: current.

# A restore that was run again replaced the member's edits

**Fixed.** Found by a model tester of the clients.

**How it showed.** A restore was interrupted, and the member worked on a document in its unfinished folder. The next run put the backup's version back, and exited with 0.

**Cause.** restic cannot tell an edited file from one that it has half written.

**The fixes by dates, now deleted.** A file in the folder notes until when restic may have written. A run refuses to go on while a file of the backup has been written or moved there since, and names it.
The first fix kept that note under the folder's path, and went by the date that a move keeps. A model tester got past both.

Another moved a whole folder there, whose files keep their times. So a file that was last touched before the restore's folder was made counts as the member's too.

That missed an edit that was made while restic ran, or within a minute of a crash: restic dates a half-written file just as an editor does.

**Fix, and its cost.** [restic writes only in a hidden folder](restore-in-batches.md), and what leaves that replaces nothing.

**Tests.** `TestARestoreReplacesNothingThatIsEditedOrPutThereMeanwhile`, `TestAResumedRestoreReplacesNoEdit`.
