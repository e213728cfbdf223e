Packages: backup. Release: 0.6. Status: current.

# A backup whose blocks were lost counted as complete

**Found by** a model developer, by reading.

**Cause.** The node compared only listings, and a file stays listed when its blocks are gone. New backups were built on such a file.

**Fix.** Before a backup is called complete, and every 20 hours, the holders are asked for each block of the repository. One that none lists is read. If it is missing, no backup is complete until the file has been read back or deleted. The node does not delete it by itself, as a sleeping laptop may have a copy.

**What is left.** [Earlier backups](bug-lost-backup-still-listed-complete.md) needed a further fix. The gateway's cache answers for a block while it has that. To drop the cache first was taken back, as it may hold the last copy.

**Tests.** `TestNoBackupIsCompleteWhileTheLaptopsHaveLostAPartOfIt`, `TestLostBlocksAreNoticedBetweenBackups`.

**Cost.** A lookup, and a question to the holders, for each of restic's files, which have about 16 MB.
