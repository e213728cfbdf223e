Packages: status, index. Release: 0.4. Status: current.

# `status` said "Nothing to repair" while a revoked laptop was a seat that the others needed

**Fixed.** Found by a model tester of the operator's tools, on real processes.

**How it showed.** One of three laptops was replaced and revoked, and left running. The other two had a power cut. `status` said that there was nothing to repair, so the old laptop was switched off.
About 700 empty partitions then needed a rescue, and most new buckets got 503.

**Cause.** `status` counted only the epochs in which the admitted seats were no majority. But after a power cut three seats need all three disks.
And where buckets did wait, the line still began with "Nothing to repair".

**Fix.** It counts every epoch in which a removed laptop that answers has a seat. "Nothing to repair" is withdrawn while any bucket waits.

**Tests.** `TestARemovedLaptopIsKeptRunningWhileItHasASeat` and `TestRepairSaysWhatTheIndexWaitsFor`.

**Cost.** The leave to switch off comes later, by the time that the empty partitions take to move.

**What the fix broke.** A revoked laptop that runs keeps its seats until a third home has one. The new message then hid the advice to add one, as a model tester of the fix showed.
It now says both: `TestRepairAsksForAThirdHomeWhileARemovedLaptopKeepsItsSeats`.
