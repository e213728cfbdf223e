Packages: index, object. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# A returning laptop deleted a bucket that had taken writes since a rescue

**Found by** a model tester of the core, on real processes.

**How it showed.** An empty bucket was deleted while only two laptops were up. A rescue gave those up, so the bucket was back, and a PUT into it got 200. When they returned, LIST and PUT got `NoSuchBucket`,
and ListBuckets left the bucket out. A new bucket of that name held the object.

**Cause.** The seats took the deleted policy like any other missing write. But a deletion rests on a look that found the bucket empty, and that look was of the other branch.

**Fix.** A deleted policy, or a verdict to delete, is not taken from before a rescue: not from a returning laptop, and not by a later rescue. Such a deletion stays undone. Two more things rested on it:
- A gateway's memory of a verdict ends with a rescue, as the closing may then be decided the other way.
- The deletion had removed the bucket from its owner's catalog, which lies in another partition. A gateway's first write to a rescued bucket lists it again.

**Tests.** `TestABucketThatARescueBroughtBackKeepsItsNewObjects`, `TestALostVerdictDeletesNoBucketLater` and `TestASecondRescueDeletesNoBucketThatTheFirstBroughtBack`.

**Cost.** The owner must delete such a bucket again. Each run of a gateway reads the catalog once for each rescued bucket that it writes to. If it stores the entry again, the bucket's date changes.
If the catalog does not answer, the write succeeds, and a later one tries again.

**Rejected.** Refusing the deletion only if the bucket has a later record. That record may be on its way to the other seats.
