Packages: index. Release: 0.4. Status: current.

# Rot in the index file's headers spun or crashed a host

**Found by** a model reviewer of the index.

**How it showed.** With a bit flipped in the later header of a running store, every read spun for ever. With one in both, a read panicked.

**Cause.** bbolt reads its headers again for every transaction. It fell back to the earlier commit, and the store waited for the later one to show. With no whole header it panics, holding its locks.

**Fix.** The store [reads the file itself](bug-index-page-fault.md), and keeps the header in memory. One that differs on the disk is damage, and the file is mended from the remembered header, which loses nothing.
Each header has a second copy, so a bit that flips while the node is stopped takes no commit back.

**Tests.** `TestAFlippedBitInTheLaterHeaderHangsNoRead`, `TestTwoRottenHeadersCrashNoRead`, `TestRottenHeadersCostARunningStoreNothing` and `TestAFlippedBitInTheLaterHeaderTakesNoCommitBack`.

**Cost.** None beyond that of the new format.
