Packages: block, index. Release: 0.4. Status: current.

# The test of a skipping player sometimes counted too many bytes

**Found by** CI's run under the race detector. `TestAPlayerThatSkipsAndRepeatsIsFetchedAheadOfWithinTheLimit` failed its bound on bytes in 7 runs of 100 there, and in about 1 of 200 without it, on release 0.3 too.

**Cause.** The test was wrong. Its one bound, 1.10 times the bytes read, covered two things: that nothing is fetched twice, and that few pulls are raced. A reader may race one pull in ten, and which ones are late is chance.
In 200 runs every excess came with a count of races, up to five. With races off, 300 runs gave 1.065 to 1.069.

**Fix.** `TestAPlayerThatSkipsAndRepeatsIsFetchedNothingTwice` turns races off, and has the closer bound 1.085. The old test keeps 1.10, for the mean of ten plays.
Single plays under the detector had a mean of 1.078 and a standard deviation of 0.014, so that bound is five deviations of the mean away. The product is unchanged. The cost is about 4 s of processor time.

**What failed.** For a while the run under the detector left the bound out. That was a loosening, and is undone.
