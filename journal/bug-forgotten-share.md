Packages: object. Release: 0.4. Status: current.

# A guest's devices disagreed on whether a shared bucket existed

**Found** by a model tester of the index. A guest's DeleteBucket got 204 and only forgot the name. That device then said 404, while another went on acknowledging writes.

**Cause.** A gateway remembers what a shared name means, and never read the catalog again.

**Fix.** While a guest may read the bucket, their DeleteBucket gets 403, as on S3. Once access has ended it forgets the name.
A gateway reads the entry again when the seats refuse it, and whenever the policy changes, which it must before access can return.

**Test.** `TestAGuestsDevicesAgreeOnWhetherASharedBucketExists`.

**Cost.** A guest cannot drop a bucket from their list until its owner has unshared it. Each change of policy costs a guest's gateway a read of the catalog.
A grant that returns during the DeleteBucket itself can go unnoticed until the next change.

**Not done.** To read the catalog beside every request would double a guest's reads of the index, and make each depend on a second partition being awake.
