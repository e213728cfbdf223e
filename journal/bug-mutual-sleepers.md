Packages: mesh. Release: 0.4. Status: current.

# Two nodes that took each other for asleep could not meet over the trees

**Fixed.**

**Found by** a model developer, while writing the test of [metered-forwards](bug-metered-forwards.md). It was not seen on real processes.

**How it showed.** Two routers had no direct path, and had sought each other in vain. Both then sent a datagram every second, in step, and none of 40 arrived. With only one sending, all did.

**Cause.** A peer that seems to sleep gets one routed packet in 0.9 s. Each node spent that on its own Init, and dropped its Response to the other's.

**Fix.** A Response is not counted as a search. Each answers one Init, which has a budget of its own.

**Test.** `TestTwoNodesThatSeekEachOtherMeet`. There is no cost.
