Packages: index. Release: 0.4. Status: current.

# DeleteBucket could fail on every try after millions of deletions

**Found** by a model tester of the index, by reading. It was not run at that size.

**Cause.** A seat looked through all of a bucket's tombstones in one call, and a round gives up after 10 s.

**Fix.** A seat looks at 32,768 records in a call, and says how far it came. The gateway goes on from the name that a majority has reached, and each page counts as progress.

**Test.** `TestSeatsLookThroughABucketAPageAtATime`.

**Cost.** A round for each 32,768 tombstones, twice. A bucket's other users still call the deletion off after 2 s.
