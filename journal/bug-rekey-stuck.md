Packages: object. Release: 0.4. Status: current.

# One sleeping bucket, or many buckets, kept `device rekey` from finishing

**Found by** a model tester of members and keys, by reading. A model tester of the operator's tools then showed it with 200 buckets and a round trip of 100 ms.

**How it showed.** After a revocation, shared buckets take no writes until `rekey` has confirmed their guests. If any one of the member's buckets was out of reach, it confirmed none.
It also had one minute for all buckets in turn, and each new try began a new era, so a member with hundreds could never finish.

**Cause.** `Unconfirmed` began with ListBuckets, which fails as a whole. Its list was dropped on any error, and the command and the node each put one time limit on all of it.

**Fix.** It takes the names from the catalog, and renews 64 buckets at once, each with its own minute. The command confirms those that were found, and then reports the failure.

**Test.** `TestABucketThatSleepsKeepsNoOtherFromNewKeys` in `object`.

**Cost.** None seen.
