Packages: object. Release: 0.6. Status: current.

# A second version of thousands of parts with checksums got 503 at every try

**Found** by a model tester of erasing. With versioning, an object of 4,700 parts with SHA-512 could not be replaced by another like it: "the index record is too large".

**Cause.** The test of whether two versions fit in a head counted their parts, and not their bytes. Each may have 440,000 bytes of checksums.

**Fix.** It counts both. Versions that do not fit are [filed apart](bug-two-large-versions-loop.md).

**Cost.** A write with versioning encodes its versions once more.

**Test.** `TestTheOlderOfTwoLargeVersionsCanBeChanged`, in its case of checksums.
