Packages: backup. Release: 0.6. Status: current.

# Pruning could drop a true backup for a false one

**Found by** a model tester of backup and restore, from reading. A model tester of the operator's tools then saw a prune remove the newest backup, once a fast clock had been corrected.

**How it showed.** Release 0.5 tagged backups as complete that [lacked a folder](bug-disk-ejected-during-backup.md), and pruning kept the last of each day whichever it was. A backup from a clock that was ahead stayed `latest`.

**Cause.** Pruning and `latest` believed the tag and the date.

**Fix.** New complete backups are also tagged `verified`. The others with the tag `complete` are not thinned out, and go once verified ones cover 12 months. A complete backup tags all with later dates as `postdated`, so they are counted apart and listed after it.

**Tests.** `TestPruningDoesNotChooseAmongBackupsThatWereNeverVerified`, `TestUnverifiedBackupsGoAfterAYearOfVerifiedOnes` and `TestBackupsFromAClockThatWasAheadDoNotDisplaceALaterOne`.

**Cost.** The backups of 0.5 take quota for a year.
