# A renaming brings back files that were deleted under their new name

**Fixed for edited files. In part for deleted ones.**

**Found** by a model tester of the fixes. A lid closed during a renaming. Another device deleted or edited files that had only their new name. The first woke, and stored them under the old one.

**Cause.** The fix of [rename-loses-files-after-lid](bug-rename-loses-files-after-lid.md) puts a file back if its copy has gone. It cannot tell whether the copy went before the original or after it. It also took an edited copy for a lost one.

**Fix.** Nothing is put back while any file has the new name. Nor is it if the history proves the order: the copy's delete is dated later than the original's by more than that one took to be answered. The page counts the files that it puts back.

**What is left.** There is no such proof if the lid closed while the original's delete was on its way, after a crash, or for a guest.
The first case is common. On real processes, a node was paused while it renamed 900 files, and the 137 that had only their new name were deleted: 42 returned, in one run. Only the device that deletes a copy can know whether the original was still there, so a whole fix must have that one record it.

**What failed.** With nothing put back, the older bug returned: 1 file of 46 was left only in the history. That is worse than a file too many, so putting back stays.
By reading, the dates of the two deletes alone do not order them either. A delete is dated when its stamp is promised, which may be before a sleep, and takes effect after it.
Nor do the two minutes within which seats take a write bound that. One seat can take the delete and sleep, as it does if it is on the renaming laptop, and hand it on hours later. To trust that bound [lost files](bug-rename-delete-lands-late.md).

**Cost.** Two reads of the history for a copy that has gone.

**Tests.** `TestARenamedFileThatIsEditedDoesNotReturn`, `TestACopyThatIsDeletedAfterItsOriginalStaysDeleted`. `TestARenamedFileThatIsDeletedDoesNotReturn` is the expected failure.
