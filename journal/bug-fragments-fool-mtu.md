Packages: mesh. Release: 0.4. Status: current.

# On a narrow line the packet test passed in fragments

**Found by** a model tester of home networks.

**How it showed.** A router with a line of 1,420 bytes said so by ICMP. About half of the PUTs of 500 kB then got 503, as most other homes' routers dropped fragments.

**Cause.** After the ICMP the kernel fragmented the probes too. One neighbour that joined them was enough to conclude that the line had no limit.

**Fix.** Probes are sent with fragmenting forbidden. The line is also tested again when the node wakes or changes network. The socket options for macOS and Windows compile, and have not been run.

**Test.** `TestBulkDataLeavesANarrowLineUnfragmented`.

**Cost.** None. An IPv4 line that narrows while its node stays in place is still found only by the next test, within ten minutes.
