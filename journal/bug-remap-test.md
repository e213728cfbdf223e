Packages: lab. Release: 0.4. Status: current.

# The test of the remapping NAT gave each packet half a second

**Found by** a run of all tests on two cores. `TestTheRemappingKindIsTheKernels` then failed 4 runs of 300 on starved cores.

**Cause.** The test's. One wait of 500 ms served both for packets that must arrive and for those that must not, so a late packet counted as dropped.

**Fix.** It waits up to 20 s for a packet that is due, and as before for one that is not. Every assertion stands. It then passed 300 of 300 under the same load, and costs nothing.
