Packages: repair. Release: 0.4. Status: current.

# On a slow line, repair fetched again what an order had already brought

**Fixed.** **Found by** the project's own test: `TestARetirementEndsSoonAfterItsLastBlockIsCopied` failed by chance, in 8 runs of 136.

**Cause.** An order for several blocks ends after five minutes. Those that had arrived by then counted as missing, and were ordered from another source. Until that needless copy ended, the host did not tell the retiring one that it was done.

**Fix.** After an order fails, the host looks on its own disk, and counts the blocks that it can confirm.

**Cost.** One read of each such block.

**Tests.** `TestBlocksOfAFailedOrderThatArrivedAreNotSentAgain`. The first test, unchanged, then passed 200 runs of 200.
