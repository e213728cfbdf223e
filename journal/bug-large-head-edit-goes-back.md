# New tags on a large old version can be read, and then vanish

**Open.** No fix has been built. **Found** by a model tester of the core, by reading. It came with the fix of [two-large-versions-loop](bug-two-large-versions-loop.md).

**Cause,** by reading. The change goes straight to the version's record. A rival that has read the old record makes that version current, and the head then has the old tags until the change's second step.

**What to try.** Decide the change in the head, without the version's parts. That is a new format.

**Test.** None. Two attempts that stalled the deletion between its draft and its put did not show it.
