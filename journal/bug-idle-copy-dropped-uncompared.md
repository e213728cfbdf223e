Packages: index. Release: 0.6. Status: current.

# An idle copy of the index was dropped after seven days, whatever it held

**Found by** a model reviewer, by reading. It was shown by a test on a virtual clock, and not on real processes.

**How it showed.** From 40 homes up, a laptop that had left the bench dropped the only copy of a record after seven generations. A record that the seats lack is to stay for 30.

**Cause.** The host checked that the seats were in order, and compared no records.

**Fix.** Before the 30 generations are over, a copy goes only if seats in two homes have each of its records, or a later one.

**What was rejected.** Handing the rest to the seats, as a retiring laptop does. After 30 generations those are mostly deleted objects whose tombstones have expired. They would hold up collection, and be offered back to their owners.

**Test.** `TestAnIdleCopyGoesEarlyOnlyIfTheSeatsHaveItsRecords`.

**Cost.** A host sends a copy's stamps to two seats before it drops it early.
