Packages: s3. Release: 0.4. Status: current.

# Batch deletes and ListBuckets took a gateway to four times its memory

**Found** by a model tester of the network: 128 batch deletes took 324 MB, and 100 ListBuckets of 100 buckets 395 MB.

**Cause.** Each request bounded its own index calls, to 32 or 64, and nothing bounded their sum.

**Fix.** A request has two calls to itself, so none stands still, and takes turns for 256 that all share. Completes and the removal of parts do the same.

**Test.** `TestRequestsThatMakeManyCallsShareABound`. The memory was not measured again.

**Cost.** With more than about eight such requests at once, each is slower on a line with a long delay.
