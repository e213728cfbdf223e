Packages: e2e. Release: 0.4. Status: current.

# The test of a full laptop's seats could pick a laptop that was not full

**Found by** CI on a loaded machine: `TestALaptopPastItsOfferGivesUpItsSeats` failed once with "it still has a seat". With commits slowed to 200-900 ms it failed 2 runs of 14.

**Cause.** The test's. It cuts a laptop's offer to 1 MB, the least there is, and took the index alone to be larger. A new index grows past that only as the empty partitions are founded, which is slow on slow disks.
In the failure whose sizes were logged, the laptop had no blocks and an index of 570-700 kB, so it was right to keep its seats.

**Fix.** The test stores long names until a seat's index file is over 1 MB, and cuts that laptop's offer. The limit of 40 s is as it was. With commits slowed to 400-600 ms it passed 12 runs of 12, in which the seats moved within 12 s.

**What failed.** I first suspected that changes which wait for a slow disk hold up this one, as they share a pace. In twelve simulated cooperatives with commits of 400 ms, the seat moved within 6 s.

**Cost.** Some hundreds of empty objects.
