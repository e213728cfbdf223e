Packages: block. Release: 0.6. Status: current.

# A block journal that could not be read stopped every put and delete

**Found by** a model reviewer, with a unit test in which a directory stands for a bad sector. It was not shown on real processes.

**How it showed.** A day after a start, the store still refused new blocks, and could not delete garbage.

**Cause.** Nothing may change a block that a journal might have, so every change waited for the journal to be read. It was read in one piece. A journal that went bad while in use could likewise never be emptied.

**Fix.** The journal is read by pages. If it fails both before and after the disk has proved that it works, the store saves the whole entries, and goes on with a new journal. The old file stays, for the next start to try again.
An entry that cannot be read, or whose folder cannot, counts as a rotten block.

**Tests.** `TestAJournalThatCannotBeReadDoesNotStopTheStoreForGood`, `TestAJournalThatGoesBadInUseIsReplaced` and `TestABadPageOfAJournalCostsOnlyItsOwnEntry`.

**Cost.** Each start replays a damaged journal again, which can bring back up to 8 MiB of garbage.
