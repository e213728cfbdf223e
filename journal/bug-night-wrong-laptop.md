Packages: index. Release: 0.4. Status: current.

# A home's seat stayed on its laptop that sleeps

**Found by** a model tester of the index, on real processes.

**How it showed.** Two homes had a laptop that never sleeps, and one of them a second laptop that went to bed last. Among four homes, half the buckets then refused all night. Among ten, most were parked.

**Cause.** A plan took the first awake laptop of each home, whatever it said of the night. So the other one was neither seated nor counted.

**Fix.** A home's seat goes to its laptop with the most stamina, by day too (`hardiest` in `seat/plan.go`). A partition's first seat pings the other laptops of its seats' homes, so that it knows of them.

**Test.** `TestAHomesSeatGoesToItsLaptopThatNeverSleeps`, with 3, 4, 10 and 15 homes.

**Cost.** Such a laptop holds all of its home's seats. Seats move once more when a laptop's grade changes.
