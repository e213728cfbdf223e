Packages: scripts. Release: 0.4. Status: current.

# The README's test command could not pass on two cores

**Found by** a model reviewer of CI, from the processor time of `e2e`: about 2,000 s, where Go's ten minutes on two cores have 1,200. Go also ran a second package beside it.

**Fix.** `scripts/test` allows each package an hour, and runs half as many at once as there are cores. CI runs the same script. No test's own limits changed.

**The run.** On two cores of a busy machine, the same flags took 49 minutes, 20 of them in `e2e`. Seven tests failed, none by a time-out of the suite:
three checks of a manual that was being edited, [the load generator's client](bug-interim-answer.md), a new test's clean-up, a simulation that failed by chance, and [one of the emulated NAT](bug-remap-test.md).
**A whole pass on two cores has not been seen yet.**

**Cost.** On 32 cores, 16 packages run at once.
