# A clean restart made a seat depend on one other

**Found by** a model tester of the wills, on real processes, as `night-restart` and `evening-shutdowns`. No release had wills. **Open, and smaller.**

**How it showed.** A node was restarted while both other seats slept. In the morning it could go on with only one of them, its will's executor, where the note in memory would have served beside either.
And if three laptops shut down within five minutes, none left a will, so the last two needed the first after their reboots.

**Cause.** A [will](bug-one-home-stops-all.md) must take the note's place, or two runs could inherit. A node that was stopped guessed which it would need.

**Fix, in part.** If the system has announced its shutdown, the note is of no use, and the node always leaves a will. Otherwise a Linux node leaves one only if just one fellow seat is there, or has just stopped.

**Left.** In that last case the executor may go before the two have changed epoch, and the third seat come back. For a restart that is a few seconds, or about half a minute for partitions with no records. Wills stay, as without them every reboot beside an absent seat stopped all buckets,
until a rescue if that seat was lost. A shutdown that logind does not announce leaves no will if both fellows, or neither, are there. With neither, that is a cost of this fix. The tester's `evening-shutdowns` announces none, and still fails.

**Tests.** `TestASeatThatIsRestartedAloneGoesOnWithEitherOther` and `TestTheLastTwoToShutDownGoOnWithoutTheFirst`. `TestARestartOutlastsTheLossOfItsExecutor` is the expected failure, and `TestTwoSeatsGoOnAfterUnannouncedRebootsInTurn` that of the last case.
