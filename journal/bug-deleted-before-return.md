Packages: object. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# Deleting a bucket that a rescue has left empty ends the writes that return

**Now.** Its expected failure was removed in 602618a6 (Delete rescue, with its fence, leases and hand-ins). The rest of this entry is from before that.

**Then open.** Suspected by a model tester of the core, and shown by a model fixer in a Go test. It has not been tried on real processes.

**How it shows.** Only two laptops have a bucket's one object, and a rescue gives them up. DeleteBucket succeeds, and the bucket is made again. The laptops return, and the object does not.

**Cause.** A deletion ends every record below its floor, since it has seen that none of them is a live object. While a partition is salvaging, it cannot see those that are yet to return.

**Fixes that were weighed**, and not built:
- To refuse the deletion while the partition is salvaging. Nobody could then delete an older bucket for 30 days after any rescue, not even [one that the rescue brought back](bug-rescue-deleted-bucket.md), which existing tests require.
- To let objects from before the rescue outlast such a floor. They would appear in a bucket that does not exist, or in its next life, whose guests were never meant to have them. Seats and listings would all need the new rule.

**Test.** `TestAWriteReturnsToABucketThatWasDeletedAfterARescue` was expected to fail. It passes if the deletion is refused, or if the object returns.
