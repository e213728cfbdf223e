Packages: s3. Release: 0.4. Status: current.

# A batch delete got 503 while it made progress, on every try

**Found** by a model reviewer of the gateway. At 1.5 s a delete, 1,000 keys got 503 after 960.

**Cause.** The 45 s ran from the end of the request's body.

**Fix.** Each delete that ends is progress, and the client gets [signs of life](bug-silent-timeout.md) meanwhile. The other requests that make many index calls now count theirs too: ListBuckets, ListParts and DeleteBucket.

**Test.** `TestABatchDeleteThatMakesProgressIsNotRefused`, which also checks that a stuck batch still gets 503, and `TestListingManyBucketsIsProgress`.

**Cost.** None.
