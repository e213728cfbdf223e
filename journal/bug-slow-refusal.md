Packages: index. Release: 0.4. Status: current.

# A bucket whose seats slept took 10 s to refuse

**Fixed.** Found by a model tester of the core, on real processes.

**How it showed.** For some 20 s after three of five lids had closed, each request waited 10 s for its 503. The promise is 3 s.

**Causes.** A round [waited for seats that had only just gone](index-overload.md), for the whole of its patience.
And a refusal needs two searches for a later epoch, which all partitions drew from one budget. With a dozen buckets stopped, most waited for 10 s however long the seats had slept.

**Fix.** A round gives up after 3 s once most seats are said to sleep, whenever that was said (`quorum/night.go`). The searches that a refusal needs cost nothing from the budget.

**Two tests contradicted each other.** To the gateway, three lids that close look just like three laptops that are cut off for 7 s. One test wanted a refusal in 3 s, and the other an answer after 7 s.
The first is the promise, and what 0.3 did. The second stood only for a tuning. It became `TestAReadOutlastsABriefLossOfMostSeats`, which wants the answer after 7 s if nobody says that the seats sleep, and after 2.5 s if somebody does.

**Cost.** Requests that meet a network partition of over 3 s are refused, as in 0.3. Waiting had raised the share answered in one storm from 70 to 72%. No refusal comes before presence has noticed the lids.

**Tests.** `TestARefusalTakesThreeSecondsOnceTheSeatsAreKnownToSleep` and `TestARefusalTakesThreeSecondsJustAfterTheLidsClose`.
