# An overwrite through a slow clock is never copied by `aws s3 sync` between buckets

**Impossible without a worse fault:** an object has one date, and two kinds of sync need it on different clocks.

**Found by** a model tester of the clients.

**How it shows.** A guest whose clock is an hour slow replaces a file by one of the same size. Its date goes back, and the owner's next sync to another bucket skips it. GET, the ETag and conditional reads are right.

**Cause.** An object is dated by its writer's clock, and the sync compares that with the date of its earlier copy.

**Why it is not fixed.** The mirror needs a date after that copy's, so by the owner's clock. The guest's own backup needs a date before the file's next change, by the guest's clock, or [that change is never sent](bug-sync-misses-edit.md).
An hour apart, no date is both. The writer's clock keeps right the commoner of the two, and the one whose source has no other copy. A date just after the replaced version's would still lie before the mirror's copy.

**Test.** `TestAnOverwriteThroughASlowClockIsNewerThanAnEarlierCopy`, which is expected to fail.
