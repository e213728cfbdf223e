Packages: index, object. Release: 0.4. Status: replaced by [compare-and-swap](index-compare-and-swap.md).

# Metadata that had been changed before could not be changed while one laptop of three slept

**Found** by a model tester of the clients, and by one of the core. After three changes and a new epoch, a fourth got 503 on every try. It came with the first fix of [failed-write-after-copy](bug-failed-write-after-copy.md).

**Cause.** The copy worked out from its counter whether another write had been reserved. It counted on from the last copy's reservation, which seats forget with their epoch.

**Fix.** Seats say what they had stored, or promised for a record, so nothing is worked out.

**Test.** `TestEarlierChangesOfMetadataLeaveNoDoubtInANewEpoch`.

**Cost.** None.
