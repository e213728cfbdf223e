# A guest's devices disagreed on whether a shared bucket existed

**Found** by a model tester of the index. A guest's DeleteBucket got 204 and only forgot the name. That device then said 404, while another went on acknowledging writes.

**Cause.** A gateway remembers what a shared name means, and never read the catalog again.

**Fix.** The entry is never removed, so what gateways remember stays true. A guest's DeleteBucket gets 403, as on S3. The bucket exists for a guest just while the owner's policy lets them read it.

**Test.** `TestAGuestsDevicesAgreeOnWhetherASharedBucketExists`.

**Cost.** A guest cannot drop a bucket from their list. Its owner must unshare it.

**Not done.** To read the catalog beside every request would double a guest's reads of the index, and make each depend on a second partition being awake.
