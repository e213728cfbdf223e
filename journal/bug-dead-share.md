# A guest's ListBuckets named a bucket that its owner had deleted

**Found** by a model tester of the clients. Every request to it got 403, so `rclone sync` of all buckets failed on every run.

**Cause.** ListBuckets checked only the member's own buckets against their policies.

**Fix.** It checks shared ones too, and leaves out those that the member may not read. The entry stays, as access can return.

**Test.** `TestAGuestsDevicesAgreeOnWhetherASharedBucketExists`.

**Cost.** ListBuckets takes a read for each shared bucket, and gets 503 while one is out of reach. Renewing keys looks only at the member's own.
