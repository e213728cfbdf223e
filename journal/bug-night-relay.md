# Three homes that take turns do not carry a night

**Found by** a model reviewer of the journal. **Open.**

**How it shows.** Seven of ten homes sleep, and then take turns 12 s apart, so that three or four are awake. `TestThreeHomesCarryTheNight`, which needs `-night`, served 112 of 112 requests with 0.2.
It served 77 and 100 with 0.3, and 99 in one run after the other fixes to nights.

**Cause.** Not established. The refusals in the logs' ends said that most of five seats were asleep, and not that the partition was parked. Ten homes keep five seats, so all three that are awake must hold one.
The same turns on a virtual clock, with one bucket, passed 30 runs of 30.
