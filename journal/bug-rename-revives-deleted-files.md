# A renaming brings back files that were deleted under their new name

**Fixed for edited files. Open for deleted ones.**

**Found** by a model tester of the fixes. A lid closed during a renaming. Another device deleted or edited files that had only their new name. The first woke, and stored them under the old one.

**Cause.** The fix of [rename-loses-files-after-lid](bug-rename-loses-files-after-lid.md) puts a file back if its copy has gone. It cannot tell whether the copy went before the original or after it. It also took an edited copy for a lost one.

**Fix.** Nothing is put back while any file has the new name.

**What failed.** With nothing put back, the older bug returned: 1 file of 46 was left only in the history. That is worse than a file too many, so putting back stays.
By reading, the dates of the two deletes do not order them either. A delete is dated when its stamp is promised, which may be before a sleep, and takes effect after it.

**Cost.** None.

**Tests.** `TestARenamedFileThatIsEditedDoesNotReturn`. `TestARenamedFileThatIsDeletedDoesNotReturn` is the expected failure.
