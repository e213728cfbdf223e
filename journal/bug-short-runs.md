Packages: repair. Release: 0.4. Status: current.

# A laptop that restarted often never collected, and never counted silence

**Found by** a model tester of blocks, by reading. A model tester of the core then showed the first half on real processes, and simulations confirmed both.

**Cause.** The collector waited three hours before each visit, and a monitor two hours before each count. A restart began either wait afresh.

**Fix.** Package `awake` saves how much of a wait has passed, every ten minutes and at a stop. The collector's figure names the visit that it belongs to, so a stale file cannot shorten the grace period.

**Cost.** Two small files are written every ten minutes.

**Tests.** `TestAHostThatRestartsOftenStillCollects` and `TestMonitorsThatRestartOftenStillCountSilence`.
