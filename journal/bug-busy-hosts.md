Packages: block. Release: 0.4. Status: current.

# Ten backups at once lost files, and were told that the homes were out of reach

**Found** by a model tester of the clients. Ten default syncs to three healthy hosts lost about a sixth of their files.

**Cause.** A host with 32 MiB of calls in progress answers that it is busy. The writer took that for a broken volume, and used up its eight tries without a pause.

**Fix.** A block waits for busy holders, with back-off and jitter, for up to ten minutes, and then fails as `SlowDown`. Gateways also [send less at once](bug-wide-backup.md).
When a holder had not passed a block on in 10 s, the writer asked the next to do the same, which tripled the load on slow hosts. It now carries the other copies itself.

**Tests.** `TestABlockWaitsForBusyHolders`, `TestAWriterCarriesTheCopiesThatHoldersAreSlowToPassOn`, `TestTenBackupsAndRestoresWithHostsOnNarrowLinesLoseNoFile`.
The tester's script stored 240 of 240 files. With hosts at 1 Mbit/s, six aws, two rclone and two restic backups at once had no request refused.

**Cost.** While hosts are that slow, a member's line carries each block three times.

**Tried and failed.** At first each of those holders was also told to make a third copy. The needless copies then took more of the hosts' lines than the restores did.
