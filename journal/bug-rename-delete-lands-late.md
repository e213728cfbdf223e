Packages: object. Release: 0.6. Status: current.

# A renaming's unanswered delete took effect after its copy had been deleted

**This fix has been replaced:** [the original's record now decides](bug-rename-revives-deleted-files.md).

**Found by** a model developer, by reading, and then shown on the simulated index. It was not run on real processes.

**How it showed.** The delete of an original reached one seat, which then slept, as the renaming laptop's own does. The member saw both names, and deleted the copy. The seat woke, and the file was left only in the history.

**Cause.** The look that follows a delete took an original that was still there for one that would stay. After a crash it also assumed that a delete takes effect within two minutes of its date.

**Fix.** After a delete with no answer, an original that is still there is first copied onto itself. That has a later stamp, so the delete can no longer take effect. After a crash, no order of the two deletes is assumed. The alarm passes over such a copy.

**Tests.** `TestAFileStaysThoughTheDeleteOfItsOriginalTakesEffectLate`, `TestWhatARenamingStoresAgainRaisesNoAlarm`.

**Cost.** After Stop, an outage or a crash, up to 64 files are written again, which adds a version if the bucket has versioning. [Deleted files can return](bug-rename-revives-deleted-files.md) however long after a crash they were deleted, if that is before the next start.
