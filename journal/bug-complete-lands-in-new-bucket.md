Packages: object. Release: 0.6. Status: current.

# A deleted bucket's upload was completed into the new bucket of that name

**Found** by a model tester of the core. A gateway stalled in a Complete, in a bucket with versioning. Another device deleted the bucket and made it again. The Complete got 200, and the new bucket held the old one's data.

**Cause.** The upload was compared with the bucket's floor only as its ending was agreed. A Complete by compare-and-swap reserves the object's stamp after that, and so got one of the new life.

**Fix.** The swap that stores the object compares them again. [Every Complete](bug-repeated-complete-overwrites.md) now takes that path.

**Cost.** None.

**Test.** `TestASlowCompleteStoresNothingInTheBucketsNextLife`.
