Packages: index. Release: 0.6. Status: current.

# An epoch that had shrunk waited for more lids

**Found** by a model fixer, in tracing why `TestANightIsServedThoughBedtimeTakesAMinute` had failed one run of 22 with "5 of its 9 laptops are asleep".

**How it showed.** Every epoch of 38 such evenings was logged with its seats' lids. None of those evenings failed. No epoch that sleepers could stop outlived its second lid by over 5.1 s, of which presence takes 4.
But epochs of 9 and 11 seats outlived their first by up to 12.8 s. Nine seats are then stopped by four more lids within 5 s, where it should take five.

**Cause.** An epoch of eight or more waits 8 s before it replaces one seat, so that a change serves for several lids. That was meant for wide epochs, but held for one that the evening had cut down too.

**Fix.** An epoch that is below its full size, and has under 13 seats, replaces a sleeper at once. **Cost.** More changes of such epochs. They were not counted.

In 25 evenings with the fix, such epochs mostly ended 4.8 s after their first lid, and 6.5 s after it at the latest.

**Test.** `TestAShrunkenEpochReplacesASleeperBeforeMoreLidsClose` fails without the fix, with the same words.

**What is left.** A random order can still close most of an epoch's lids before presence has told of the first, which is [lids-at-once](bug-lids-at-once.md).
A form that left such buckets out was tried and taken back, as it was a waiver. The night's test now has [fixed orders](bug-night-test-draws-lids-at-once.md).

These are the odds that a run of 20 random evenings fails. They are computed from the logged epochs, and not measured.

| | Odds | But |
|---|---|---|
| Before | 4% | Not every epoch waited, so that is too high. |
| With the fix | 0.4% | A change that meets another closed lid takes longer, so that is too low. |

The failed run had no such log, so whether it met the wait or such a burst is not known.
