Packages: repair. Release: 0.4. Status: current.

# A disk that was mounted after the start was never listed

**Found by** a model reviewer of blocks and repair: the same 5 blocks were sent 455 times in ten minutes to a host that had them.

**Cause.** The store learnt which shards exist only at its start, or from a new block.

**Fix.** It reads its directory at every proof and every whole listing, and counts afresh any shard that has come or gone. What was written beneath the mount meanwhile
is fetched again like any lost file, and [holds up `retire`](bug-retire-unplugged.md) until its keeper gives it up.

**Cost.** One read of a directory of 258 names every 15 s. Nothing else was tried.

**Test.** `TestADiskThatIsMountedAfterTheStartIsListed`, which fails without the fix.
