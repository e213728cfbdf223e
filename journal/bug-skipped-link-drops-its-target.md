Packages: backup. Release: 0.6. Status: current.

# Skipping a link left out the folder that it led to

**Found by** a model tester of backup and restore.

**How it showed.** A member skipped a shortcut on their desktop, as advised. Its target lay in another chosen folder, and was in no backup. Each was called complete.

**Cause.** Skipped paths were resolved to their end, and restic was told to exclude the result.

**Fix.** Only the folders above a skipped path are resolved. To skip a link leaves out the link.

**Tests.** `TestSkippingALinkLeavesOutOnlyTheLink` and `TestACompleteBackupRestoresWhatWasChosen`.

**Cost.** A member who skipped a link in order to leave out its target must now skip the target.
