Packages: index. Release: 0.4. Status: current.

# One altered seat can make a read stale

**Fixed** in wide epochs, by [one seat more for each write](one-liar.md#a-write-takes-one-seat-more), and anywhere for a device that has seen the write. It is **impossible** with three seats, and **open** in the other narrow epochs. What follows came before that fix. Found by model reviewers of the roster and the index, by reading. The manual admitted it.

**How it shows.** A write is acknowledged by two honest seats and an altered one. A reader hears the altered one, which names the old version, and the two seats that the write missed.
`TestOneOfFiveSeatsThatForgetsAWriteMakesNoReadStale` is marked as open. It lasts until the honest seats have compared notes. A change of seats can leave the write out in the same way, and its holders then have two generations to hand it in.

**Cause.** Two majorities may share only one seat.

**Fix, for the device that knows.** It [takes no lower version](bug-most-seats.md), and waits for a seat that has its own: `TestADeviceWaitsForASeatThatHasItsOwnWrite`, which has a guard.

**Tried first.** One more answer in every round, so that any two share three seats of five. The test's reader then gets no stale answer. But three seats serve only with all three, and five with four.
`TestRestartedSeatDoesNotVote`, `TestLaptopsThatNeverSleepCarryTheNight` and three more of the night's tests failed. It was taken back.

**Tried second.** Six seats by day, and 8 or 14 where there are 7 or 13, so that two majorities share two. Among ten homes the test's reader then got a refusal, and no stale answer. Among five homes it was still stale.
But an epoch then stops when half of its seats go at once. With 30% of lids closing that is 26% of partitions, not 16%, by arithmetic, and every write takes one more seat.
That makes [lids-at-once](bug-lids-at-once.md) worse for everyone, against an altered program that could still strike whenever few homes are awake.

**Why no fix keeps the other promises.** The reader of the test sees three seats that agree, and two that are silent. It sees the same when all are honest, nothing was written, and two lids are shut.
Signatures do not help, as the old version is signed too. So a partition that answers with c seats away, and outvotes one that forgets, needs 2c + 2 seats, and the same margin when its seats change.
Two homes could not carry a night, and three could not lose one. Waiting a little for the other seats would only narrow it, as the altered seat can pick its moment.
