Packages: index. Release: 0.4. Status: current.

# Seats missed the 60 s after a night

**Found by** a model tester of overload, and by the full-size witness: seats agreed after 64 and 69 s, and a scaled copy never recovered.

**Cause.** At dawn every host had work for all its partitions at once. Its calls failed under that load, and were repeated.

**Fix.** A host's own work shares [a window](index-mornings.md), whose entry has the figures and the cost.

**Test.** `TestAMorningOnASlowMesh`, which fails with the window held open.

**Left.** The fix has not been run at full size. On a disk whose commits take over 5 s, seats still cannot catch up until it recovers.
