Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# Seats that a rescue gave up served again once its own seats were revoked

**Fixed**, if the roster has a note of the rescue while the seats are in doubt. Found by a model tester of the core, on real processes.

**How it showed.** Of five homes, two were lost and the rest rescued. Two of those then died and were revoked, and the first two came back. They gave old answers and took writes, beside the laptop that held the rescue. `keyroute rescue` no longer listed the partition.

**Cause.** A seat in doubt serves once half of the homes lack a later rescue, as most must have held it. That holds only for the roster of that time. The one holder that was left could have been lying, and was waited out after 30 s.

**Fix.** While the roster notes a later rescue than a seat's, neither homes nor leases clear its doubt. That also holds while the last holder is off. The survey counts such a partition as stuck, and starts from the latest epoch that any host has.

**Tests.** `TestGivenUpSeatsServeNothingOnceTheRescuedOnesAreRevoked`, which has a guard, and `TestGivenUpSeatsServeNothingWhileTheLastHolderOfTheRescueIsAway` read the old value without the fix.
See also `TestAHostThatClaimsARescueWhichTheRosterLacksStopsNothing`. The tests' shared roster shows a note even to hosts that are cut off, so the fence's earlier tests now run with no notes, and still test the count of homes and the leases.

**Cost.** Two outages: [forged-rescue-note](bug-forged-rescue-note.md) and [rescue-not-believed](bug-rescue-not-believed.md).

**Left.** Seats that never doubted, or whose roster has no note, are [cut-off-seats](bug-cut-off-seats.md). A note that comes later [does not stop them](bug-fork-outlasts-note.md). An earlier release's rescue gets its note only once two of its homes have been upgraded.
