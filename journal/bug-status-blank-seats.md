Packages: index. Release: 0.4. Status: current.

# "Nothing to repair" while an emptied laptop's seats had not caught up

**Found by** a model tester of the operator's tools. Among three homes on lines of 0.3 Mbit/s, a laptop started with an empty disk. After 20 s `status` said "Nothing to repair", though it needed 191 s
to serve every partition. A second disk was then emptied, and 148 partitions needed a rescue.

**Cause.** Hosts reported only partitions that could not go on, and not those with a seat that did not serve yet.

**Fix.** Each host counts the partitions in which an awake seat has restarted or is blank, and a change is both due and possible (`internal/index/moves/reseating.go`). `status` waits for those.
The other seats count them too, as the emptied laptop does not know of its epochs yet. A change that waits for sleepers is left out, or the answer would be withheld all night.

**Cost.** "Nothing to repair" is withheld for a while after any restart. It shows only once the laptop has been in touch with another seat, so the manual says to wait a minute first.

**Tests.** `TestASeatWithAnEmptiedDiskIsReportedUntilItServes`, `TestSeatsThatAreCatchingUpAreNotNothingToRepair` and `TestSleepersKeepNoSeatReportedAsCatchingUp`.
The tester's script passes: the answer came after 189 s, when the laptop served every partition.
