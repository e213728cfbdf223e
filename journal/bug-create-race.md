# Devices that raced to make a bucket were all told that it existed

**Found** by a model reviewer of the index, in a simulation in which each round missed another seat.

**Cause.** A device returned its edit's error from a policy that had not been chosen. Each read the other's.

**Fix.** A device that has sent its edit writes the policy that it found under its own ballot before it reports the error. That came with work on overload, before this test was added.

**Test.** `TestOfTwoDevicesThatRaceOneMakesTheBucket` fails on 0.3 and passes now.

**Cost.** One more round for a device that loses such a race.
