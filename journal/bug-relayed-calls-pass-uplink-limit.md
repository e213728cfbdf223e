Packages: mesh. Release: 0.6. Status: current.

# A laptop sent three times its `--uplink` while it passed on small calls

**Fixed.** **Found by** a model tester of the network, on real processes behind Linux routers.

**How it showed.** Two members behind symmetric NATs asked about 155 objects a second through a laptop that was limited to 1 Mbit/s. It sent 3.1.

**Cause.** Only bulk data waited for the pacer.

**Fix.** Where a limit is set, all that the node sends counts against it, and calls that it passes on wait while it is over. Beyond 400 ms of queue they are dropped.

**Test.** `TestCallsThatArePassedOnKeepToTheLimit`.

**Cost.** Members who have no other relay get fewer answers a second.

**Not covered.** The mesh's own packets, and the node's own replies of one packet, are counted but never held back.
