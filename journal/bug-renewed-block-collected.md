Packages: block. Release: 0.6. Status: current.

# Collection deleted a renewed block whose header was damaged

**Found by** a model reviewer, with a unit test. It was not shown on real processes.

**How it showed.** A block that had been stored again with a later generation was deleted as garbage of the earlier one. It concerned one copy.

**Cause.** `DeleteBelow` spared a block only if its header could be read, and showed the later generation.

**Fix.** Without a header it goes by the catalogue. If that is damaged too, it deletes nothing.

**Test.** `TestCollectionSparesARenewedBlockWithADamagedHeader`.

**Cost.** None.
