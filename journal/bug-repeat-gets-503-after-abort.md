Packages: object. Release: 0.6. Status: current.

# A repeated Complete misses its object after an Abort and a change

**Fixed in 0.7. Found** by a model tester of [the fix](bug-repeat-gets-404-after-abort.md) that ended its 404. In a bucket with no versions, the object was tagged after the Abort, or versioning was switched on. All 16 repeats got 503 while GET returned the upload.

**Cause,** by reading. The repeat looks for its write's ID. Tagging replaces that, and a `null` version has none.

**Test.** `TestARepeatAfterAnAbortFindsItsObjectThoughVersioningHasBegun`.

**Fix.** A repeat now answers from [the record that its first attempt made](one-commit.md#repeats), and searches no listing.
