Packages: index. Release: 0.4. Status: current.

# Requests were refused while the cooperative grew

**Found by** a model tester of overload, and by the witness's `growth`.

**How it showed.** Thousands of requests were refused between 40 and 50 homes.

**Causes.** Changes that only followed the ranking froze sound partitions on slow disks, and futile attempts added to the load. The tester also saw gateways that had fallen behind take their own queue for their peers' silence.

**Fix.** Such changes [wait for the disk, and come less often](index-overload.md). That entry has the figures. The gateways' part is not addressed there.

A change that has waited for two hours goes ahead, and with commits of 3 s that failed 6 to 25 of 1,440 writes. A trace showed that most of those changes had to be made twice, while writes waited:

- The proposer waited 5 s for promises, which is less than two such commits. It waits 12 s.
- It stopped waiting for the new seats once four had the records, though a large cooperative's epoch needs six. It waits for as many as it needs.

Then one run of 12 failed two writes. A write now waits 40 s for seats that say they are frozen, and not 20. That is within the 45 s that a request may make no progress.

**Cost.** A write to a partition that stays frozen is refused 20 s later.

**Not shown.** The gateways that fell behind did so on cores that were 99% busy. That was not run again.

**Tests.** `TestGrowthFreezesNoPartitionWhileDisksAreSlow` and `TestGrowthOnSlowDisksFailsNoWrite`.
