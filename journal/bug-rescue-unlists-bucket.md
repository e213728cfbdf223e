Packages: object. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# A rescue of the catalog alone left a bucket out of ListBuckets

**Now.** Its expected failure was removed in 602618a6 (Delete rescue, with its fence, leases and hand-ins). The rest of this entry is from before that.

**Then open** for a bucket that its owner does not write to again. Suspected by a model tester of the core, and shown by a model fixer in a Go test. It has not been tried on real processes.

**How it shows.** A bucket is made. Its entry reaches only seats of the owner's catalog that a rescue gives up, while its policy lies in a partition that carries on. The bucket answers by name, and ListBuckets leaves it out.

**Cause.** The two lie in different partitions. A write [listed a bucket again](bug-rescue-deleted-bucket.md) only after a rescue of the bucket's own.

**Fixed in part.** The owner's first write or change of access now does so after a rescue of the catalog too. `TestABucketWhoseEntryARescueLostIsListedOnceItTakesAWrite` failed without that.

**Cost.** If the catalog has ever been rescued, each run of a gateway reads it once for each bucket that it writes to. If the catalog does not answer, that write waits 5 s and succeeds, and later ones try again without waiting.
Within 30 generations of the rescue the entry is stored anew, which changes the bucket's date.

**What is left.** A device finds a bucket by a hash of its name, and only the entry holds the name. To list the bucket unasked, policies would have to carry their names, and seats would have to list an owner's buckets.
That changes the format and the protocol, and was not tried. `TestABucketWhoseEntryARescueLostIsListed` was expected to fail.
