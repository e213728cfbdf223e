Packages: object. Release: 0.6. Status: current.

# A test took a write in doubt for one that had failed

**Found** by a model fixer, in a census of the tests. `TestEmptyVersionsAreBoundedAndCanStillBeDeleted` failed 4 of 75 runs with "the bucket is not empty".

**Cause.** It writes versions until the index is full, deletes those that were acknowledged, and deletes the bucket. At the bound, one seat can have room for a record that the others refuse.
That write gets 503 and "may still take effect", as [it should](bug-refused-for-room-and-stored.md). In both failed runs that were logged there was one such write, and one version was left.
So the bucket was rightly not deleted. The test had been changed to allow that answer, but not for what it means.

**Fix.** The test is replaced. If a write was in doubt, it lists what is left and deletes that too. It fails if an acknowledged version is among those, or if there are more than writes in doubt.
So a write that got 507 must still leave nothing. A run with no write in doubt is as it was.
