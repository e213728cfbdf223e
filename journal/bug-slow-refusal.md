# A bucket whose seats slept took 10 s to refuse

**Found by** a model tester of the core, on real processes.

**How it showed.** For some 20 s after three of five lids had closed, each request waited 10 s for its 503. The promise is 3 s.

**Cause.** A round [waited for seats that had only just gone](index-overload.md), for the whole of its patience, if they had been gone for under 10 s when it began.

**Fix, in part.** It waits only until they have been gone for 10 s (`quorum/night.go`). So a request in the first seconds still waits for longer than 3 s. The other choice is to refuse every request
during a brief loss of the network, which `TestAReadWaitsForSeatsThatHaveOnlyJustGoneButNotForLongSleepers` forbids.

**Tests.** `TestAReadWaitsForSleepersOnlyUntilTheyHaveBeenGoneForTenSeconds`. `TestARefusalTakesThreeSecondsJustAfterTheLidsClose` is the expected failure.
