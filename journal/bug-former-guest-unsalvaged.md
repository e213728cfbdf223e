Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# After a rescue, a former guest's writes never came back

**Fixed.** **Found by** a model tester of the fixes, as a lead on real processes, and then shown in simulation.

**How it showed.** A guest made 80 changes while two of five laptops were off, and was then unshared. The other three were lost, and the members rescued. When those returned, the changes stayed missing.

**Cause.** A seat took no offered record whose writer may not write any more. That suits a failed write. But after a rescue the record may be an acknowledged one, from when the guest could.

**Fix.** While a partition is salvaging, such a record is taken once two homes show it, as a revoked device's is. Every acknowledged write reached two.

**Cost.** For 30 generations after a rescue, a former guest can forge a write with the help of altered laptops in two homes: see [revoked-with-a-seat](bug-revoked-with-a-seat.md). One returning home is not enough for such writes.

**Tests.** `TestAFormerGuestsWriteReturnsFromTwoHomesAfterARescue`, and `TestARescueTakesNoRecordOfAFormerGuestFromOneHome`, which has a guard.
With the tester's script, 56 of the 80 changes stayed missing on 4074b6d, and none in two runs with the fix.
