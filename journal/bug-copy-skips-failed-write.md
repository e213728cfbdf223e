Packages: s3, index. Release: 0.4. Status: replaced by [compare-and-swap](index-compare-and-swap.md).

# A failed PUT replaced a later change of metadata, if the metadata had been changed before

**Found** by a model tester of the core. An object had been copied onto itself in an earlier epoch. A PUT reached one seat and failed, a copy onto itself got 200, and the PUT then replaced it.

**Cause.** As in [second-amend](bug-second-amend.md), the copy expected a counter that was too high. The failed PUT's reservation made up the difference, so the copy saw no doubt.

**Fix.** The same: seats say what they had stored, or promised for a record.

**Test.** `TestAWriteThatFailedOnOneSeatTakesEffectBeforeAChangeOfMetadata`, whose first copies lie in an earlier epoch in one case.

**Cost.** None.
