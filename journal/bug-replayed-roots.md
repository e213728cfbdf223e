Packages: mesh. Release: 0.4. Status: current.

# After a power cut, one host took every tree with old claims

**Found by** a model tester of the network, in the simulator.

**How it showed.** A host recorded the roots' announcements. After every node had restarted, with the former roots still off, it replayed them, held seven or eight trees, and devices that started later delivered as little as 9% of their probes.

**Cause.** The later epoch wins, and epochs lived in memory, so they began again at 1.

**Fix.** A node's claims begin above the minutes of its wall clock at its start.

**Test.** `TestOneHostCannotTakeEveryTreeWithOldClaims`.

**Cost.** When two meshes join, a root that started later can win over one of longer standing, which moves that tree once. A root whose clock was far ahead leaves claims that can be replayed in its one tree until the others' clocks pass it.
