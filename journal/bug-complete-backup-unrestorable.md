Packages: backup. Release: 0.6. Status: current.

# A new backup was called complete, and could not be restored

**Found by** a model tester of the members' page.

**How it showed.** An S3 key deleted a pack. The next backup was called complete, though it had not stored that file again. Its restore failed, and `status` stayed good.

**Cause.** restic trusts its index, and the node trusted restic.

**Fix.** The node serves all of restic's requests, so it keeps an inventory of its repository's files with their ETags. It compares a listing with that before a backup, before tagging one, before pruning and every hour.
A difference raises a doubt, which only an examination ends. That hashes the changed files, moves spoilt ones aside, repairs restic's index, and tags the snapshots that lack something. The next backup reads every file again.

restic's repairs take an unreadable file for a damaged one, so they are stopped when laptops do not answer. The tag `complete` is read back, as `restic tag` exits with 0 after failing.

**Not taken.** `restic check` after each backup fetches every list of files, and misses a pack that was overwritten at the same size. Repairing snapshots at once would give up what an undo can bring back.

**Tests.** `TestWhatTheBucketHasLostIsStoredAgain`, `TestABackupWhosePackGoesWhileItRunsIsNotComplete`, `TestABackupThatCannotBeMendedIsCalledDamagedAndLaterSalvaged`, `TestABackupWhoseTagIsRefusedIsNotComplete` and `TestNoBackupIsCalledDamagedBecauseLaptopsSleep`.

**Cost.** A listing of the repository every hour and twice for each backup, one more run of restic, and the file `backup-files.json`. The first start after the upgrade, and one after a crash, cost an examination. Nothing is pruned for 30 days after damage that cannot be mended.
