# With a full index, a repeated delete by ID gets 507

**Open.** No fix has been built. **Found** by a model tester of the core. It came with the fix of [failed-put-outlives-null-delete](bug-failed-put-outlives-null-delete.md).

**Cause,** by reading. Such a delete writes a tombstone that deletes nothing, and seats have no room for those.

**What to try.** End the epoch in place of writing, as that shuts a failed write out too. To answer with neither would bring the older bug back.

**Test.** None.
