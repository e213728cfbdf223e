Packages: object. Release: 0.4. Status: current.

# Devices that raced to make a bucket were all told that it existed

**Found** by a model reviewer of the index, in a simulation in which each round missed another seat.

**Cause.** A device returned its edit's error from a policy that had not been chosen. Each read the other's.

**Fix.** A device that has sent its edit writes the policy that it found under its own ballot before it reports the error. That came with work on overload, before this test was added.

**Test.** `TestOfTwoDevicesThatRaceOneMakesTheBucket` fails on 0.3 and passes now.

**Cost.** One more round for a device that loses such a race.

## The test, once policies were updates

It failed 3 runs in 120. A bar that lasts two seconds ends the epoch, and the test's network refused the copies that this needs. With those let through, 4 runs in 400 ended an epoch, and passed.
One of the 400 then saw the policy's stamp rise after the race. In 2 of 512 more runs that recurred, and each time it was the winner's own policy, sent again under a later stamp. So the test now compares the write's id.
