Packages: object. Release: 0.6. Status: current.

# New tags on a large old version could be read, and then vanish

**Found** by a model tester of the core, by reading, and then shown by a test. It came with the fix of [two-large-versions-loop](bug-two-large-versions-loop.md), and was in no release.

**Cause.** Such a change goes straight to the version's record. A rival that had read the old record could then make that version current. The head had the old tags until the change's second step, or for good if that failed.

**Fix.** If the current version was once an older one, and the head carries no change of it, its tags and lock are taken from its own record. That goes for reads and for edits.

**What was rejected.** To decide the change in the head, without the version's parts, is a new format. To have each side write the other's record under its own reservation makes them wait for each other.

**Cost.** A read of an object whose later versions or markers have been deleted takes one more round in the index, until the key is written again.

**Test.** `TestTagsThatWereReadOnALargeVersionStayWhenItBecomesCurrent`. The deletion must be drafted after the last draft of the tags, or nothing shows.
