# A bucket whose seats slept took 10 s to refuse

**Found by** a model tester of the core, on real processes.

**How it showed.** For some 20 s after three of five lids had closed, each request waited 10 s for its 503. The promise is 3 s.

**Causes.** A round [waited for seats that had only just gone](index-overload.md), for the whole of its patience, if they had been gone for under 10 s when it began.
And a refusal needs two searches for a later epoch, which all partitions drew from one budget. With a dozen buckets stopped, most waited for 10 s however long the seats had slept.

**Fix.** A round waits only for seats that seemed awake when it began (`quorum/night.go`). The searches that a refusal needs cost nothing from the budget.

**Cost.** Requests that start during a network partition are refused after 3 s, as in 0.3. Waiting had raised the share answered in one storm from 70 to 72%.

**Left.** A request that is already under way when the seats are found asleep waits for 10 s. To the gateway, three lids that close look just like three laptops that are cut off for 7 s, and
`TestAReadWaitsForSeatsThatHaveOnlyJustGoneButNotForLongSleepers` wants that request answered. No rule passes both that test and the one below.

**Tests.** `TestARefusalTakesThreeSecondsOnceTheSeatsAreKnownToSleep`. `TestARefusalTakesThreeSecondsJustAfterTheLidsClose` is the expected failure.
