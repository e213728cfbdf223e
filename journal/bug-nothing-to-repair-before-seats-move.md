Packages: index. Release: 0.6. Status: current.

# `status` said "Nothing to repair" while a revoked laptop still had seats

**Found** by a model tester of the operator's tools, on real processes.

**How it showed.** Among four homes with few blocks, a dead laptop was revoked, and `status` gave the all-clear 15 s later. A second laptop then died, and 235 partitions were stuck.

**Cause.** Laptops reported the partitions that await a change for a restarted or emptied seat, but not for a removed one.

**Fix.** They report those too, while a change is due and possible.

**Cost.** The all-clear comes later, as empty partitions move slowly.

**Test.** `TestARevokedSeatIsReportedUntilItIsReplaced`.
