Packages: object. Release: 0.6. Status: current.

# An edit of a large older version took effect twice

**Found** by a model tester of the fixes. It came with the fix of [two-large-versions-loop](bug-two-large-versions-loop.md), and was in no release.
One device ended a hold and stalled. Another saw that, and set the hold again. The first then ended it a second time.

**Cause.** If the version's record no longer had the change, the gateway took that for a lost race and made the edit anew. But the change had been visible, and the rival had come after it.

**Fix.** Once its record is written, the edit is never made again. It succeeds if the newest record descends from its own, or if an unlocked version has been deleted since.

**Cost.** After any other rival it gets 503, and may have taken effect. That takes a new, small current version in the same moment, as only then does a rival's change travel in the head.
Such a rival can have read the old record, and then replaces the change.

**Test.** `TestAChangeOfALargeVersionDoesNotUndoOneThatFollowedIt`.
