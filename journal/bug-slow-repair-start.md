Packages: repair. Release: 0.4. Status: open.

# A few blocks got their third copy late, on saturated cores

**Open, and not traced.** Found by a model tester in [the last check](promises-checked-last.md), on real processes.

**How it showed.** In the scene `lost-restart`, with every start a reboot, 21 blocks had two counted copies 154 s after the second home was lost. The checker allows 150 s, with a `repair_wait` of 60 s.
Every key read back, and 95 s later every block had three homes. The cores were saturated in 349 of 352 s. At 082ebb9, on cores that were 72% busy and without the reboots, the wait was 124 s.

**Cause.** Unknown. The four blocks that the checker printed were of one volume, and had a spare copy in a third home.

**What was tried.** The scene was played three more times with its seed, on saturated cores. Without the reboots, every block had three homes in time.
With them, both runs ended at [`one-home-stops-all`](bug-one-home-stops-all.md) before the second repair.

**Fix and test.** None. It was seen once and has no known cause, so it has no expected failure.
