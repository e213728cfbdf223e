Packages: nodestate. Release: 0.6. Status: current.

# One failed listing of `kept/` yielded a restored key

**Found by** a model reviewer of the design.

**How it showed.** In a unit test with no file descriptors left, the node's key was the one that a restore had left beside `kept/`.

**Cause.** An error from a listing was taken for an empty folder. A write could so also get a number below the present one, and be ignored.

**Fix.** Only a folder that does not exist counts as empty. Any other error fails the read or write.

**Tests.** `TestAListingThatFailsBringsNoRestoredFileBack`.

**Cost.** None.
