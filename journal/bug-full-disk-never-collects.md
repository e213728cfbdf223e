Packages: block. Release: 0.4. Status: current.

# A full disk with no catalogue rewrote its blocks, and never collected them

Never released: it came with the fix for [second-fsync](bug-second-fsync.md).

**Found by** a model tester of the stores.

**How it showed.** A full disk's catalogues were deleted, and then every object. That host still had all 20 MB when the others had none, and every file was seconds old.

**Cause.** A block with no record is written again, which renewed the file's time. The full disk could not save the record, so each listing did it again, and no block grew old enough to be collected.

**Fix.** The file gets its time back, and a shard remembers that its files have been synced even if it cannot save their records. The script then passed.

**Test.** `TestBlocksThatCannotBeCataloguedAreWrittenOnceAndKeepTheirAge`.

**Cost.** Such a shard is still written once after each start, and at each listing while one of its files cannot be read.
