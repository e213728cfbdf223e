Packages: object, bucket. Release: 0.4. Status: current.

# A copy of over 5 GiB to another bucket could never be read

**Found** by a model tester of the clients. One CopyObject of 5 GiB and a byte got 200 and replaced the older version. Every GET then got 503.

**Cause.** Such a copy is one segment. `format.Open` refused a segment of over 5 GiB, and `format.Seal` checked nothing.

**Fix.** One function, `Content.check`, serves both, so no record is written that would not open. It bounds the whole object, at 10,000 parts of 5 GiB, and not each segment.
The copies that 0.3 stored were whole, and open as they are.

**Test.** `TestARecordIsSealedJustIfItWouldOpen`, which also opens a record that is sealed as 0.3 did it.

**Cost.** None. S3 refuses such a copy, but here it works, as 0.3 seemed to promise.
