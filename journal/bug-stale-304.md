Packages: s3. Release: 0.4. Status: current.

# After a DELETE and a PUT through a slow clock, a conditional GET called the old version current

**Found** by a model tester of the clients. It is a case that the fix of [conditional-get](bug-conditional-get.md) missed.

**Cause.** A record keeps an earlier version's time only if that is later than its own. That held for a tombstone too, whose own time the next write then ignored.

**Fix.** A tombstone always keeps it.

**Test.** `TestAConditionSeesAWriteThroughASlowClockAfterADeletion`.

**Cost.** Up to 16 bytes in a tombstone. One from an earlier release has no such time.
