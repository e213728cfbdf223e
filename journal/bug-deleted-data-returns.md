Packages: index. Release: 0.4. Status: current.

# A laptop that was off for a month kept deleted blocks on the disks for good

**Found by** two model testers, of the blocks and of the index, on real processes.

**How it showed.** The laptop returned after the tombstones had expired. Its copies of the deleted blocks were never collected, and repair copied them back to two more homes.

**Cause.** Its index still had the live records, and nothing would ever replace them. It named their uploads to every collector. Records that are set aside never expired on a seat or a standby, though the manual said 20 days.

**Fix.** Records that are set aside are dropped once they have lain unchanged for 20 generations awake, if most seats are in order and the partition is not salvaging. A host without a seat sets aside, at the first dispute,
the old records that a quorum of seats lack.

**Test.** `TestAHostThatOutsleptATombstoneHoldsCollectionUpOnlyForAWhile`, for a seat and a standby.

**Cost.** The space comes back 20 days after the return, and repair may copy the blocks meanwhile. Ending the dispute at once for old records was rejected: seats that collude can hide a record of any age, and those 20 days are its only protection.
