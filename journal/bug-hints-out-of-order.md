Packages: index, presence. Release: 0.6. Status: current.

# A laptop that had woken could be taken to sleep on

**Found** by a model fixer, in a census of the index's tests. `TestRottenRecordStopsNeitherReadsNorMoves` failed 2 of 300 runs with "five seats: not within 1m0s". It was not seen on real processes.

**How it showed.** Laptops are switched off and on in one instant. In the failed run that was logged, all four seats still held the fifth laptop to be asleep a minute later, though it ran. So they did not seat it.

**Cause.** Presence changed its table under a lock, and told its watchers after letting go of it. Each notice has its own goroutine, so "awake" could overtake "asleep", and the watchers kept the last that they were told.
The seats ping such a laptop at one check in four, so they mostly find out within a minute or two. The health table, the mesh and `status` keep such hints too. The tests' presence had the same flaw.

**Fix.** Watchers are told of one change at a time, in order. That is now part of `presence.View`'s contract, and both the service and the tests' presence keep it.

**Cost.** A notice waits until the watchers have been told of the one before.

**Test.** `TestAWatcherIsToldOfChangesInTheirOrder` failed 100 of 100 runs without the fix.
With a build that yields at one mutex in four, the index's test failed 19 of 320 runs before and none of 600 after.
