Packages: index. Release: 0.4. Status: current.

# A revocation during a change of seats froze partitions for good

**Found by** a model reviewer of the index, on a virtual clock and on real processes.

**How it showed.** A laptop restarted, and was revoked some seconds later. A few of 1,024 partitions refused from then on, and `rescue` saw nothing to do.

**Cause.** One seat had accepted a value that named the laptop, so Paxos had to propose that value again. The voters refused it for ever: it named too many hosts that were not
admitted, and a removed host cannot copy records, so it could never be shown to hold a voter's. The same held for a value whose hosts had died or whose disks had failed.

**Fix.** All those checks now give way on one condition (`forced` in `moves/choice.go`): the epoch has been frozen for 20 s, and every quorum has a seat that is bound to a value
which would be refused today. The change finishes, and the next one replaces the removed seats, through a [steward](bug-removed-seats.md) if they are most of them. No accepted value is dropped.
A seat that has accepted a value votes for it again without a second check. A voter also judges by any roster of the last 5 s, so most such changes end with no wait.

**Tests.** `TestAChangeEndsThoughItNamesLaptopsThatAreThenRevoked`: four of its five cases failed before. `TestLaptopsThatAreRevokedWhilePartitionsAreFoundedStopNone` covers the
untimed case, and passed before too. With this fix the script of the swapped laptops passes, which had timed out once without it.

**Cost.** A lying seat gains when too few honest seats are awake for a quorum, as it did before, and may then also name removed laptops.
