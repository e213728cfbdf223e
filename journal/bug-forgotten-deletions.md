Packages: object. Release: 0.6. Status: current.

# A restore brought back objects that were deleted over 30 days ago

**Fixed.** The manual admitted it, after [the first trials of the restore](restore-tried.md).

**Cause.** A restore merges every record that it finds, and seats drop a tombstone after 30 generations. So a record on a laptop that had been off, or in the device's own `found/`, had nothing above it.

**Fix.** Each laptop now says which generation it knows of, and whether its copy has all that its epoch began with. The device notes which copies had each name.
A name is set apart if its records are older than a tombstone lasts, some copy lacks it, and no whole copy has had it since. The restore then waits for its owner to decide.
If whole copies in two homes lack it, it counts as deleted. `rescue read` still shows it, and `rescue lacking` still lists it, as lying seats may have hidden it.

To let the found files expire was rejected, as they can be the last copy.

**Test.** `TestARestoreBringsBackNothingThatWasDeletedLongAgo`. Its first case was the expected failure.

**Cost.** One more small table in each found file, which 0.5 ignores. With no seat of 0.6 left, a true old object is set apart if one of the copies lacks it.
Laptops of 0.5 name no generation, so the rule needs one of 0.6. If every copy that is left has the object, its deletion is one of the writes that only the lost laptops had.
