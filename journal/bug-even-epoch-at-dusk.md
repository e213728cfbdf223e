Packages: index. Release: 0.6. Status: current.

# A shrinking epoch kept one sleeper too many

A run of CI found it.

**How it showed.** `TestANightIsServedThoughBedtimeTakesAMinute` closes 80 lids in a random order. One bucket of 24 stopped on four evenings of about 700. Each had 10 or 12 seats, and in three exactly half of those never slept.

**Cause.** One such evening was traced. The bench had shrunk to ten before the night began, and the five that sleep then did so within 3 s. Presence takes 4 s to notice the first.
With nine seats, the five that never sleep would have been the majority. But only epochs of over 11 seats were cut to an odd number, and no pressed change did that.

**Fix.** From 40 homes up, an epoch with at least four seats that never sleep drops that one sleeper. A pressed change does so only if those then are the majority.

**Cost.** Colluders need one seat fewer in such an epoch, as they do once the night has cut it.

**What is left.** If the seats that never sleep are still no majority, a burst of lids can stop the bucket. That is [`lids-at-once`](../docs/known-issues.md#other-outages-and-delays), and a random order can still draw it.
After the fix, one run of 19 still failed, with "5 of its 9 laptops are asleep". See [shrunken-epoch-waits](bug-shrunken-epoch-waits.md).

**Test.** `TestAShrinkingEpochDoesNotLeaveHalfOfItsSeatsToSleepers`.
