Packages: index. Release: 0.4. Status: current.

# Three homes that took turns did not carry a night

**Found by** a model reviewer of the journal.

**How it showed.** Seven of ten homes sleep, and then take turns 12 s apart, so that three or four are awake. `TestThreeHomesCarryTheNight`, which needs `-night`, served 112 of 112 requests with 0.2, and 74 to 100 since.

**Causes.** Since 0.3 ten homes keep five seats, so a host that wakes must take its seat before the next lid closes. It must first believe the epoch, after a hearing. Two things kept it from that.

- Every hearing waited 600 ms for each sleeper, and all shared four calls. That is about one hearing a second, and a host that wakes has hundreds.
- A host that knows no epoch of a partition needs answers from most homes, which it cannot get at night. Hosts were told of partitions at random, one in 15 s, and a home's second laptop never.

**Fix.** A hearing leaves out a host that is said to sleep and has also just missed a call (`jury/hear.go`). In a cooperative of under 40 homes, all ranked hosts are told of a partition's first epoch.
By day, each host asks after the partitions that rank it near and that it does not know (`moves/acquaint.go`). The test then served 112 of 112. The two changes were not run apart on real processes.

With two of 15 homes left awake, lids 12 s apart, and these fixes, 2 of 12 new buckets were refused: their empty partitions still had four seats, of which two slept. An empty partition
that is down to a bare majority now moves as promptly as one that has lost several seats.

**Tests.** `TestHearingsDoNotEachWaitForEverySleeper`, `TestAWakerTakesEverySeatThoughMostOfTheRankingSleeps` and `TestANewcomerLearnsEveryPartitionThatRanksIt`.

**Cost.** Up to five questions a second over the whole cooperative, until its newcomers know their partitions.
