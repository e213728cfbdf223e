Packages: object. Release: 0.4. Status: current.

# A guest's ListBuckets named a bucket that its owner had deleted

**Found** by a model tester of the clients. Every request to it got 403, so `rclone sync` of all buckets failed on every run.

**Cause.** ListBuckets checked only the member's own buckets against their policies.

**Fix.** A seat that refuses says whether the bucket is deleted. ListBuckets checks shared buckets too, and leaves out those that are.

**Test.** `TestAGuestsDevicesAgreeOnWhetherASharedBucketExists`.

**Cost.** ListBuckets takes a read for each shared bucket, and gets 503 while one is out of reach. Renewing keys looks only at the member's own.

**Tried and failed.** At first every bucket that the seats refused was left out. A checker of the promises called that an omission, and a program that mirrors all buckets could delete its copy.
