Packages: index. Release: 0.4. Status: current.

# A seat's move sometimes took over two seconds

**Found by** CI: `TestSleepingSeatIsReplaced` failed, and then 6 runs of 600. It had failed none of 500 before the fixes.

**Cause.** Two delays added up. Since [the fence](bug-after-rescue.md), a new seat serves one round trip later, which took the usual move from 1.83 to 1.98 s. And a standby that had just caught up by itself
still asked the proposer what it lacked, which now and then cost 90 ms more.

**Fix.** The order to copy ahead names the proposer's digest, and a candidate that has it asks nothing. The change of seats checks every digest after the freeze, as before. The test's limits stand, and it passed 1,900 of 1,900.

That left 20 ms of virtual time to spare. So a probe that replaces a seat names the digest too, and a standby that is a little behind starts to catch up at once. The slowest of 100 moves then took 1.83 s.

**Cost.** One more field in those orders. The fence's round trip remains.
