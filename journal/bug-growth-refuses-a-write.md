# A write can be refused while a cooperative with slow disks grows

**Open,** and seen only on simulated laptops. A run of CI found it. No fix has been tried.

**How it shows.** 18 homes join 27, and each commit takes 3 s. One write of 1,440 got "6 of its 13 laptops answer, and 7 must".
With two processors each, 11 runs of 39 failed on 0.5, and 14 of 39 on 0.6.

**Cause.** Not traced.

**Test.** `TestGrowthOnSlowDisksFailsNoWrite` keeps its workload and its demands. It now makes twenty runs, and is marked as expected to fail, so only `scripts/known-bugs` runs it.
