Packages: index. Release: 0.6. Status: open.

# A write was refused while a cooperative with slow disks grew

**Fixed in part.** A run of CI found it, on simulated laptops.

**How it showed.** 18 homes join 27, and each commit takes 3 s. One write of 1,440 got "6 of its 13 laptops answer, and 7 must". 11 runs of 39 failed on 0.5, and 14 of 39 on 0.6.

**Cause.** A gateway's rounds share one budget for repeated calls. The writes that had waited for a slow change of seats kept it empty.
In one failure, a round ended after 10 s with no call open and six seats never asked. In another, it had not asked twelve seats again for 15 s.

**Fix.** A round whose answers and open calls can make no quorum may ask a seat every 4 s, whatever the budget says (`quorum/repeats.go`).
A seat that is only late, or has said that it is busy, gets no further call for that. So the budget still protects overloaded seats.

**Cost.** While a bucket's seats are unready, each waiting request may ask each of them every 4 s.

**Test.** `TestWaitingReadsAreAnsweredThoughTheBudgetForRepeatsIsSpent`.

**What is left.** With this fix alone, `TestGrowthOnSlowDisksFailsNoWrite` passed 50 runs of 50, on one processor each. On later code and 32 busy processors, its one run failed in another way:
5 writes of 1,440 got "7 of its 9 laptops are handing over". That is not traced, and the test stays a slow expected failure.
