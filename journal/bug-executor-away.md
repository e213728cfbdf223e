Packages: index. Release: 0.4. Status: replaced by [waiting for the absent seat](index-no-leaps.md).

# A clean restart made a seat depend on one other

**Now.** Its expected failure was removed in 356c1275 (Count a rebooted disk on its keeper's word, and delete wills). The rest of this entry is from before that.

**Fixed in part, and the rest is impossible**: see the argument below. Found by a model tester of the wills, on real processes, as `night-restart` and `evening-shutdowns`. No release had wills.

**How it showed.** A node was restarted while both other seats slept. In the morning it could go on with only one of them, its will's executor, where the note in memory would have served beside either.
And if three laptops shut down within five minutes, none left a will, so the last two needed the first after their reboots.

**Cause.** A [will](bug-one-home-stops-all.md) must take the note's place. A node that is stopped has to guess which it will need.

**Fix.** If the system has announced its shutdown, the note is of no use, and the node always leaves a will. Otherwise a Linux node leaves one only if just one fellow seat is there, or is restarting.
A fellow counts as restarting for 25 s after its farewell, and not once it has been back. At first that was five minutes, in any case.

**Why no rule serves every case.** Seats A and B are up, C is away, and A's node is stopped with no word from the system. Two things may follow:

1. A starts with no reboot. B is silent, and C is back.
2. A starts after a reboot. B is there, and C is silent.

Suppose that one state of A's disk lets it go on in both. Take an image of that disk, and let 1 happen while B is only cut off. A and C acknowledge a write.
Then C sleeps, A's image is put back, and A boots. A and B now see exactly 2, go on, and lose the write, with only one old disk. So the stop must give up one of the two,
before it can know which will come. With nobody there, or both, the same holds for each possible executor.

| At a stop that is not announced | The node leaves | It waits for all three seats if |
|---|---|---|
| One fellow is there | a will | that fellow goes before the two have changed epoch: a few seconds after a restart, or about half a minute for partitions with no records |
| Both are, or neither | the note | the laptop reboots, and a fellow is then away |

**Cost.** If all three nodes are stopped more than 25 s apart, the second cannot go on with the first alone.

**Tests.** `TestASeatThatIsRestartedAloneGoesOnWithEitherOther`, `TestTheLastTwoToShutDownGoOnWithoutTheFirst` and `TestTwoSeatsGoOnAfterUnannouncedRebootsSoonAfterTheThirdHasGone`.
`TestAWillThatIsRestoredIsNotInheritedAgain` plays the argument, and its guard shows the loss if the note is kept beside the will.
`TestARestartOutlastsTheLossOfItsExecutor` and `TestTwoSeatsGoOnAfterUnannouncedRebootsInTurn` were the expected failures, one for each row.
