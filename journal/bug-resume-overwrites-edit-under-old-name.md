Packages: backup. Release: 0.6. Status: replaced by [restores in batches](restore-in-batches.md).

# A resumed restore replaced an edit under a name that is not UTF-8

**Found** by a model tester of the clients. A file was edited in an unfinished restore, in a folder whose name is in Latin-1. The next run put the old contents back, and exited with 0.

**Cause.** [The check for edits](bug-resumed-restore-overwrites-edit.md) compared the paths on the disk with restic's listing, which replaces such bytes.

**Fix.** It replaces them on both sides, as the survey does.

**Test.** `TestAResumedRestoreReplacesNoEditUnderANameInAnOldEncoding` fails without the fix.

**Cost.** None.
