Packages: index, status. Release: 0.4. Status: current.

# `status` said "Nothing to repair" while everything was on removed laptops that were off

**Fixed.** Found by a model tester of the operator's tools, on real processes.

**How it showed.** All three founding laptops were replaced and revoked, and were off before they had handed anything over. Reads got 503. `status` gave the word on which keepers wipe them, and `doctor` on a laptop found nothing.

**Cause.** A host reported only on partitions in which it had a seat or records, and the new laptops had neither. And a failed check of the member's data did not withdraw that word.

**Fix.** Each host draws partitions that rank it among the first five, and looks for one whose latest known epoch rests on removed laptops that have not spoken (`moves/orphans.go`). If the ranking knows no later epoch,
`status` says that the laptops are still checking, and after a minute by day that buckets wait for removed laptops. Repair is also "Unknown" while the member's buckets cannot be read.

**Tests.** `TestNewLaptopsSayThatTheIndexIsOnlyOnRemovedOnesThatAreOff` and `TestRepairIsUnknownWhileBucketsCannotBeRead`.

**Cost.** A host that finds such partitions asks after two of them every 15 s.

**Not covered.** A laptop's own `status` in the first seconds after its start. And a few such partitions among many that are well can take minutes to be drawn.
