# `rescue lacking --copy` gives a `null` version an ID

**Open.** A model tester of the operator's tools saw it in 5 of 170 buckets that were restored with blocks missing. No fix has been tried.

**Cause,** in the one way that was reproduced. The restore falls back on the key's earlier contents, which take the name `null`. A returning version takes that name from no version that exists, and so goes beside it. Nothing is lost.

**Test.** `TestANullVersionIsCopiedBackAsNull` is the expected failure.
