Packages: object. Release: 0.6. Status: current.

# A restore opened as empty a bucket of which no record had been read

**Found** by a model tester of the operator's tools, on real processes.

**How it showed.** The owner ran `status` while one of a bucket's laptops was left, and that one was then lost too. `rescue restore` opened the bucket with no objects, so a mirror from it would have deleted its copy.

**Cause.** Every look at the laptops stores each bucket's policy, to learn its name. The plan took a found policy for a found bucket.

**Fix.** A bucket counts as found only if a copy of it has been read to the end, or some of its objects have. Otherwise it stays at 503, as one of which nothing is found.

The first fix left `restore --as` and `rescue read` out, as a model tester of it showed. All three now ask in one place. Another showed that `rescue read` then offered the placeholder that a restore leaves, which is now passed over too.

**Cost.** An empty bucket that only 0.5 has read, and that no laptop still has, stays at 503 until its owner deletes it.

**Test.** `TestABucketOfWhichOnlyThePolicyWasFoundNeverLooksEmpty`.
