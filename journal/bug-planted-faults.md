Packages: lab. Release: 0.4. Status: current.

# The test of planted faults needed a second of real time

**Found by** a model reviewer of CI: `TestPlantedFaultsAreCaught` failed 1 whole run of 11, and 6 of 12 on a starved core.

**Cause.** The test's. It needs reads that begin after a write was answered, and on a busy machine none did.

**Fix.** It runs on the virtual clock, over pipes, with the same assertions. It is the reviewer's trial patch. The other tests of the generator still use TCP.

**Cost.** None. [CI's repeats](ci-repeats.md) has the counts.
