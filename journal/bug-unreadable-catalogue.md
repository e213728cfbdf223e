Packages: block, repair. Release: 0.4. Status: current.

# One unreadable catalogue hid 64 volumes from repair

**Found by** a model reviewer of blocks and repair: a day after the other two holders died, the blocks were in one home, and the host had no fault.

**Cause.** A failed read of `catalogue.v1` failed the listing for good, though the file is only a cache.

**Fix.** What cannot be read counts as damaged records, so the catalogue is rebuilt from the files. That alone would have lost data: a rebuild deleted short files as torn,
and one may hold the last good chunks of a block. A short file now stays, unlisted, unless it has no whole chunk.

**Cost.** A file that a power cut tore after its first chunk stays until a good copy replaces it. If its upload failed, that is for good: at most a block for each write that was in flight.

**Tests.** `TestAnUnreadableCatalogueHidesNoBlock` and `TestRebuildingACatalogueKeepsTheGoodChunksOfAShortFile`. Both fail without the fix.
