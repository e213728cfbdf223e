Packages: object, s3. Release: 0.4. Status: current.

# A conditional GET missed a write through a slow clock

**Found** by a model reviewer of the gateway. `If-Modified-Since` got 304 for a newer version, and a download that resumed with `If-Unmodified-Since` got bytes of it.

**Cause.** A version is stamped by its writer's clock, so `Last-Modified` can go back. The conditions took an earlier stamp for an earlier version.

**Fix.** Seats answer a reservation with the entry that they hold. If its stamp lies in a later second than the new record's, the record keeps it, through deletions too.
Any date up to that one then counts as modified, except the version's own. With right clocks nothing changes.

**Test.** `TestAConditionSeesWritesThroughASlowClock`, and `TestSeatsTellAWriterTheTimeOfWhatItReplaces` on real seats.

**Cost.** About 150 bytes in each seat's answer, when a name is written again. After a write by a clock that is far ahead, the present date counts as modified until that time has come.

**Not done.** A date still cannot tell apart two versions of the same second, as on S3, or two that raced. Only an ETag can.
To make stamps rise instead would let a key that is often written run ahead of time, and `sync` would then skip changed files.
To count every other date as modified would break clients that send their own time.
