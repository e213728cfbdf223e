Packages: backup. Release: 0.6. Status: current.

# A backup that was dated ahead silenced the warning of late backups

**Found** by a model tester of the clients. One backup was made with the clock a year ahead. After that the chosen folder went missing, and 60 days brought no notice.

**Cause.** The last complete backup's age was negative, and so passed for small.

**Fix.** A backup or a check whose date lies ahead counts as late, as its age is unknown.

**Test.** `TestABackupThatIsDatedAheadDoesNotPassForARecentOne` fails without the fix.

**Cost.** After a clock has gone back behind the last backup, the warning shows until the next one is complete. That begins at once.
