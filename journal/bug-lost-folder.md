Packages: block. Release: 0.4. Status: current.

# A laptop that lost a folder of blocks refused their repair

**Found by** a model tester of blocks: 17 of 46 lost blocks were never replaced, because the laptop held 75 MB and counted 121.

**Cause.** Usage was corrected by the difference between the files and the catalogue. What a lost catalogue had once added was never taken off.

**Fix.** Each shard's part of usage is kept in memory, and every listing replaces it, even if the catalogue cannot be rewritten. The store of spare copies makes its directory again if that is deleted.

**What failed.** The first version took a shard that it had just made for one that had appeared, and listed it needlessly. A test whose catalogue is `/dev/full` then read for ever.

**Cost.** One figure for each member in each shard.

**Tests.** `TestWhatIsLostFromTheDiskNoLongerCounts`, which fails without the fix, and `TestAnExpendableStoreOutlivesItsDirectory`. The tester's script passes.
