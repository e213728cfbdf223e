Packages: object. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# After a rescue, ListBuckets left out a bucket that only a guest had written to

**Fixed.** Found by a model tester of the index's fixes, on real processes.

**How it showed.** A rescue undid the deletion of a shared bucket, and a guest stored an object there. When the lost laptops returned, the owner's ListBuckets gave nothing, though LIST and GET showed the object.

**Cause.** The catalog had the removal of the bucket's entry, or got it back, and only a write by the owner [lists a bucket again](bug-rescue-deleted-bucket.md).

**Fix.** The roster [says which partitions have been rescued](bug-unknown-rescue.md). ListBuckets also checks each removed entry of such a partition against its bucket's policy, and stores it again if the bucket exists.
A gateway's hourly sweep does the same. A first fix looked only while the catalog itself was salvaging, which missed a rescue of the bucket's partition alone, and an owner who listed nothing.

**Tests.** `TestABucketThatOnlyAGuestHasWrittenToSinceARescueIsListed`, `TestABucketThatOnlyAGuestHasWrittenToIsListedIfItAloneWasRescued` and `TestABucketThatOnlyAGuestHasWrittenToIsListedLongAfterARescue`.

**Cost.** Once a cooperative has had a rescue, each ListBuckets and each sweep reads the whole catalog. For 30 generations after a bucket is deleted in a partition that was ever rescued, ListBuckets asks that partition too, which takes up to 10 s if it is down.
The bucket is then left out until a check succeeds. At first that gave 503, as a model tester saw by reading: `TestListBucketsNeedsNoDeletedBucketOfARescuedPartition`.

**In 0.7.** The removal's tombstone expired after 30 generations, and the list then lacked the bucket's name. Only 0.4 could leave such a bucket. So before a device first lists the buckets, it asks the laptops which of the member's the rescued partitions have, and lists those again.
`status` counts any whose policy has no name. `TestABucketThatOnlyAGuestHasWrittenToIsListed` covers the first part only.

That costs one search of all laptops for each device, in a cooperative whose roster notes a rescue. Until it succeeds, ListBuckets answers 503. A rescue that the roster does not note is not looked at.
