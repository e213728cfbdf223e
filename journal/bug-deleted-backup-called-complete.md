Packages: backup. Release: 0.6. Status: current.

# A deleted backup was given as the last complete one

**Found by** a model tester of the members' page.

**How it showed.** A second computer deleted the first one's backups. The first went on reporting a recent complete backup, and made no new one.

**Cause.** The verdict came from the device's own notes alone.

**Fix.** [The inventory](bug-complete-backup-unrestorable.md) is compared every hour, and its snapshots whenever the member asks by `backup`, `status` or the page. An examination takes the last complete backup from the bucket, and makes a new one due.

**Tests.** `TestADeletedBackupIsMadeAgain` and `TestAGlanceShowsThatTheBackupsAreGone`.

**Cost.** One small listing for each such question. A device whose backups are deleted stores them again within the hour.
