# An object whose marker is removed gets 412 for its own date

**Open.** No fix has been built. **Found** by a model tester of the core.

**Cause,** by reading. `noteEarlier` takes the marker's date for that of an earlier version.

**What to try.** Have a marker carry the dates of the versions below it, as a tombstone does. Just to ignore its date would lose those.

**Test.** `TestAnObjectWhoseMarkerIsRemovedIsUnmodifiedSinceItsDate` is the expected failure.
