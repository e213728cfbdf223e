# After a rescue, ListBuckets left out a bucket that only a guest had written to

**Fixed** where the owner's catalog was rescued too, and the owner lists buckets within 30 generations. Found by a model tester of the index's fixes, on real processes.

**How it showed.** A rescue undid the deletion of a shared bucket, and a guest stored an object there. When the lost laptops returned, the owner's ListBuckets gave nothing, though LIST and GET showed the object.

**Cause.** The removal of the bucket's entry came back, and only a write by the owner [lists a bucket again](bug-rescue-deleted-bucket.md).

**Fix.** While the catalog is salvaging, ListBuckets also checks each removed entry against its bucket's policy, and stores it again if the bucket exists.

**Test.** `TestABucketThatOnlyAGuestHasWrittenToSinceARescueIsListed`.

**Cost.** One more round for every ListBuckets. For 30 generations after a rescue it also reads the whole catalog, and the policy of each bucket that was lately deleted.

**Still open.** If only the bucket's partition was rescued, or the owner lists nothing in that time, the bucket stays unlisted until the owner writes to it or makes it again. `TestABucketThatOnlyAGuestHasWrittenToIsListedLongAfterARescue` is the expected failure.
To check removed entries always would make ListBuckets fail at night for buckets that no longer exist.
