Packages: backup. Release: 0.6. Status: current.

# A file that was moved and changed during a backup was not in it

**Found by** a model developer, as what [an earlier fix](bug-moved-over-file-in-no-backup.md) had left.

**Cause.** A missing file was sought by its size and date. Once changed, it passed for deleted. A file whose old name another took was not sought at all.

**Fix.** If a file is missing while another is not stored as it now is, restic makes a further pass.

**What failed.** At first only the last snapshot stayed. A model tester of the fixes took a folder away between two passes, and it was in no backup. An earlier pass now stays unless the last has all its paths, and none follows once a disk has gone. That backup is then not complete.

**What was rejected.** To call such a backup incomplete would fail every backup of a folder that a browser uses. So after a third pass the date of birth decides: a file that has the missing one's makes the backup incomplete. One that is written anew under another name in that very pass counts as deleted and made, which on the disk it is.

**Tests.** `TestAFileThatIsMovedAndChangedIsInTheBackup`, `TestFoldersThatNeverRestAreCompleteUnlessAFileKeepsEscaping`, `TestAFurtherPassLosesNothingThatAnEarlierOneStored`.

**Cost.** Busy folders are scanned up to three times. Each file takes one more system call.
