# With a full index, a repeated delete by id got 507

A model tester of the core found it.

**How it showed.** A member fills their room in the index, deletes most versions by id, and runs that clean-up again. Batches that named versions which were gone got 507.

**Cause.** Since [failed-put-outlives-null-delete](bug-failed-put-outlives-null-delete.md), such a delete writes a tombstone. Seats held it to the small allowance for tombstones that delete nothing.

**Fix.** A tombstone that replaces a real deletion of versions has the same room as that deletion. This happens once for each, so it is bounded.

**Cost.** Further repeats still come out of the allowance, and get 507 once that is spent.

**Test.** `TestDeletionsOfVersionsCanBeRepeatedWhenThePastIsFull`.
