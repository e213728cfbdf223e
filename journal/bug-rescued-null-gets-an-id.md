Packages: object. Release: 0.6. Status: current.

# `rescue lacking --copy` gives a `null` version an ID

**Fixed.** A model tester of the operator's tools saw it in 5 of 170 buckets that were restored with blocks missing.

**Cause,** in the one way that was reproduced. The restore falls back on the key's earlier contents, which take the name `null`. A returning version takes that name from no version that exists, and so goes beside it. Nothing is lost.

A second way showed with the test's further cases. What was stored before versioning was copied back as a plain write, which a bucket with versioning gives a new ID.

**Fix.** Such a record is copied back as the version that it is. It takes the name from a rescue's copy of an earlier `null`, which is known by its date and bytes, and is then known by its ID. It takes it from no write of the member's.

**Cost.** One more read for each `null` version that is lacking.

**Test.** `TestANullVersionIsCopiedBackAsNull`.
