# A few blocks got their third copy late, on saturated cores

**Open, and not traced.** Found by a model tester in [the last check](promises-checked-last.md), on real processes.

**How it showed.** In the scene `lost-restart`, with every start a reboot, 21 blocks had two counted copies 154 s after the second home was lost. The checker allows 150 s, with a `repair_wait` of 60 s.
Every key read back, and 95 s later every block had three homes. The cores were saturated in 349 of 352 s. At 082ebb9, on cores that were 72% busy and without the reboots, the wait was 124 s.

**Cause.** Unknown. The four blocks that the checker printed were of one volume, and had a spare copy in a third home.

**Fix and test.** None was tried, as no time was left. It was seen once and not repeated, so it has no expected failure.
