# Requests were refused while the cooperative grew

**Found by** a model tester of overload, and by the witness's `growth`.

**How it showed.** Thousands of requests were refused between 40 and 50 homes.

**Causes.** Changes that only followed the ranking froze sound partitions on slow disks, and futile attempts added to the load. The tester also saw gateways that had fallen behind take their own queue for their peers' silence.

**Fix, in part.** Such changes [wait for the disk, and come less often](index-overload.md). That entry has the figures. The gateways' part is not addressed there.

**Left.** A change that has waited for two hours goes ahead. In the tester's simulation no write then failed with commits of 1 and 1.5 s, and 14 of 1,440 did with commits of 3 s.

**Tests.** `TestGrowthFreezesNoPartitionWhileDisksAreSlow`. `TestGrowthOnSlowDisksFailsNoWrite` is the expected failure.
