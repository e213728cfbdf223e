Packages: object. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# After a rescue, ListBuckets left out a bucket that held objects

**Fixed.** Found by a model tester of the index's fixes, on real processes.

**How it showed.** A bucket was deleted, made again and written to on laptops that a rescue gave up. The owner then shared it. When the laptops returned, LIST and GET showed the object, and ListBuckets gave nothing.

**Cause.** The shared policy had the old life's floor, and outranked the returning one. The catalog took the old life's removal and the new life's entry, and ListBuckets wanted the entry of the policy's own life.
Only a stored record [listed a rescued bucket again](bug-rescue-deleted-bucket.md), and a change of policy did not.

**Fix.** ListBuckets names a bucket once if its policy exists, whichever life's entry leads to it. A change of policy lists the bucket again too.

**Test.** `TestABucketThatOutlivesItsDeletionIsListed` has a case that fails without each.

See also [guest-write-unlisted](bug-guest-write-unlisted.md).
