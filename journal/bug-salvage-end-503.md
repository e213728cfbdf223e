Packages: object. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# A name whose deletion came back after a rescue got 503 in place of 404

**Fixed.** Found by a model tester of the core, on real processes.

**How it showed.** A rescue undid a deletion. Over five generations later a device read the name, and the lost laptops then brought the deletion back. From the 30th generation after the rescue,
that device gave 503 for the name, for up to 24 generations, and its `status` said that the seats lacked changes.

**Cause.** A device insists for 25 generations on a version that it has read, as any tombstone that follows should last 30. One that returns is older than the read, and is dropped as soon as the salvage ends.

**Fix.** What a device notes during a salvage, of a version from before that rescue, ends with the salvage.

**Test.** `TestADeletionThatReturnsAfterARescueIsNoStepBack`, which failed without the fix.

**Cost.** From then until it next reads such a name, the device cannot tell that most seats have lost it, just as after a restart.
