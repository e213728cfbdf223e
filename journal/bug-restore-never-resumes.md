Packages: backup. Release: 0.6. Status: replaced by [restores in batches](restore-in-batches.md).

# An interrupted restore with a read-only folder could never go on

**Found by** a model tester of the operator's tools.

**How it showed.** A restore failed on a full disk. With room again, every further run failed too.

**Cause.** restic gives a folder its permissions even if it has not filled it.

**Fix.** The node makes the unfinished folders writable before each run. restic sets their permissions again at the end.

**Tests.** `TestARestoreGoesOnInAReadOnlyFolder`.

**Cost.** None.
