# A repeated Complete misses its object after an Abort and a change

**Open. Found** by a model tester of [the fix](bug-repeat-gets-404-after-abort.md) that ended its 404. In a bucket with no versions, the object was tagged after the Abort, or versioning was switched on. All 16 repeats got 503 while GET returned the upload.

**Cause,** by reading. The repeat looks for its write's ID. Tagging replaces that, and a `null` version has none. No fix was tried.

**Test.** `TestARepeatAfterAnAbortFindsItsObjectThoughVersioningHasBegun` is expected to fail.
