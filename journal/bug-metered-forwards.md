# A metered host carried other members' data over the trees

**Fixed where there is another way. Impossible where there is none,** without cutting a device off.

**Found by** a model tester of the core.

**How it showed.** A firewall left a device direct paths to only two of five laptops, one of them metered. It stored and read 12 MB. The metered one forwarded 8,649 packets, and the other 88.

**Cause.** Relays and doors kept off metered nodes, and the choice of a next hop did not.

**Fix.** A packet goes to a metered neighbour only if no other brings it closer by a way that is at most two hops longer. In three runs of the tester's script, the metered host forwarded 73, 86 and 1,061 packets. Why the last had more was not traced.

**Tests.** `TestAMeteredHostIsTheLastResortOfARoute`. `TestAMeteredHostThatIsTheOnlyWayPassesNothingOn` is the expected failure.

**Cost.** Up to two more hops for such packets.

**Left.** With the metered host as its only neighbour, the device sent 14,478 packets through it. To drop those would leave the device no service, and would break every route through that host where `punch` is off.
