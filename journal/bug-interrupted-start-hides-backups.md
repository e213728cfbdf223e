Packages: backup. Release: 0.6. Status: current.

# One device's interrupted first backup broke every listing

**Found by** a model tester of backup and restore, from reading.

**How it showed.** In a test, a repository with a key and nothing else made `backup list` report a failure, on which `restore latest` refuses.

**Cause.** restic cannot open such a repository, and only the device that made it would tidy it up.

**Fix.** restic is not asked about a repository that has no snapshots.

**Tests.** `TestAnotherDevicesInterruptedStartHidesNoBackups`.

**Cost.** One small listing for each repository.
