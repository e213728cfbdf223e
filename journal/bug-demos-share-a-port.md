Packages: demo. Release: 0.6. Status: current.

# Two demos could choose one port

**Found** by the model that leads the fixes, when a test's demo failed to start in CI.

**Cause.** A demo took any port that was free at that moment. Another demo's node may have that port, and be down or not yet started.

**Fix.** Nodes get even ports. The process that chose one keeps the next odd port bound until it ends, and nobody chooses a port whose neighbour is bound.

**Cost.** One more socket for each port. A demo that is reopened reserves nothing.

**Test.** `TestTwoDemosChooseNoPortTwiceThoughNoNodeRuns`.
