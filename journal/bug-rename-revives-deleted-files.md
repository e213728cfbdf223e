Packages: files. Release: 0.6. Status: current.

# A renaming brought back files that were deleted under their new name

**Fixed.**

**Found** by a model tester of the fixes. A lid closed during a renaming. Another device deleted or edited files that had only their new name. The first woke, and stored them under the old one.

**Cause.** The fix of [rename-loses-files-after-lid](bug-rename-loses-files-after-lid.md) puts a file back if its copy has gone. It cannot tell whether the copy went before the original or after it. It also took an edited copy for a lost one.

**The first fix.** Nothing was put back while any file had the new name. Nor was it if the history proved the order: the copy's delete is dated later than the original's by more than that one took to be answered.

**What that left.** There is no such proof if the lid closed while the original's delete was on its way, after a crash, or for a guest.
The first case is common. On real processes, a node was paused while it renamed 900 files, and the 137 that had only their new name were deleted: 42 returned, in one run. Only the device that deletes a copy can know whether the original was still there, so a whole fix must have that one record it.

**What failed.** With nothing put back, the older bug returned: 1 file of 46 was left only in the history. That is worse than a file too many.
By reading, the dates of the two deletes alone do not order them either. A delete is dated when its stamp is promised, which may be before a sleep, and takes effect after it.
Nor do the two minutes within which seats take a write bound that. One seat can take the delete and sleep, as it does if it is on the renaming laptop, and hand it on hours later. To trust that bound [lost files](bug-rename-delete-lands-late.md).

**Fix.** The original's record decides, as it takes only one of two writes. The copy's summary names the original and its stamp. The renamer deletes only at that stamp, and never puts anything back.
Whoever replaces or deletes the copy first stores the original again, if it still has that stamp. That is done where each record is sealed, so S3's deletes, lifecycle rules and guests all obey. The renamer's notes on disk, its looks and its reads of the history are gone.

The original may itself be a copy. It keeps its own mark when it is stored again, so no chain of marks is followed, and a forged ring of them holds nobody up.

A delete of the new name that was reserved before the copy was stored sees no mark, and can still outrank the copy. That delete overlaps the renaming, and counts as coming after it.

**Cost.** 50 bytes or so in the copy's summary, and one read when it is first replaced or deleted, however much later. The renamer saves a read and a synced note for each file. It [reads the original again](page-second-party.md) before the copy.
A device of 0.6 would not obey, so the page refuses to rename until the cooperative has level 4. To keep the old way for those weeks would have kept the bug.

**Tests.** `TestARenamedFileThatIsDeletedDoesNotReturn` failed before the fix. With the original not stored again, these fail: `TestARenamedFileStaysIfItsDuplicateIsDeletedMeanwhile`, `TestACopyThatIsDeletedAfterItsOriginalStaysDeleted` and `TestAFileStaysThoughTheDeleteOfItsOriginalTakesEffectLate`.
