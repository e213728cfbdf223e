Packages: backup. Release: 0.6. Status: current.

# A chosen folder in a cache was never stored

**Found by** a model tester of backup and restore.

**How it showed.** With `~/.cache/mail` chosen and a `CACHEDIR.TAG` in `~/.cache`, no backup had the mail. Each was called complete.

**Cause.** restic's `--exclude-caches` also drops a folder that is named to it.

**Fix.** If a chosen folder lies in a cache, the node names the caches to restic itself, and excepts that folder. [The comparison with a survey](bug-disk-ejected-during-backup.md) catches whatever else a pattern drops.

**Not taken.** Always naming the caches. A few hundred would overflow a command line on Windows.

**Tests.** `TestAChosenFolderInACacheIsStoredAndNoOtherPartOfACache`.

**Cost.** None.
