Packages: object. Release: 0.6. Status: current.

# DeleteBucket never answered while another device looked at the bucket

**Found** by a model tester of the index. The bucket had no objects and 30,000 parts of abandoned uploads, and another program called ListBuckets now and then.

**Cause.** The search for objects ran under the closing mark, and read every part. Whoever meets that mark votes to keep the bucket after 2 s. The deletion then began again from nothing, without a bound.

**Fix.** The search reads the records before the bucket is closed, and remembers their stamps. Under the mark it reads only what has changed. After eight attempts the request gets 503.

**What was rejected.** A longer wait for a deleting device that is alive would hold up every other user of the bucket for as long.

**Cost.** Up to 40 bytes of a temporary file for each record.

**Tests.** `TestABucketOfManyPartsIsDeletedWhileAnotherDeviceLooksAtIt`. `TestAnObjectThatComesAfterTheSearchOfThePartsKeepsItsBucket` checks that the second look misses nothing.
