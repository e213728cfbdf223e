Packages: backup. Release: 0.6. Status: current.

# A restore that was run again left a file of zeros

**Found by** a model tester of the operator's tools.

**How it showed.** A restore failed, and was run again. It succeeded, and most of one file was zeros.

**Cause.** restic 0.18 makes a file's hard links even if it could not fill the file. The next run notes which parts are right. It then replaces the file, because that has several names, and writes only the other parts. Plain restic shows it: hide one pack, restore, put the pack back, and restore again. Files with one name came out right.

**Fix.** Files with several names are removed before a restore goes on. Every restore also ends with restic's `--verify`, so no other fault of this kind can be called restored. Two restores cannot fill one folder at once.

**What failed.** A model tester of the fixes found that the check failed every restore of a file that its owner may not read. Such a file is now written whole in one run, and not read back.

**Tests.** `TestAResumedRestoreKeepsTheContentsOfAFileWithTwoNames`, `TestAFileThatItsOwnerMayNotReadIsRestored`.

**Cost.** Each restored file is read once from the local disk. Linked files are fetched again.
