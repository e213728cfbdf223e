Packages: mesh. Release: 0.4. Status: current.

# A metered host carried other members' data over the trees

**Fixed,** in two steps.

**Found by** a model tester of the core.

**How it showed.** A firewall left a device direct paths to only two of five laptops, one of them metered. It stored and read 12 MB. The metered one forwarded 8,649 packets, and the other 88.

**Cause.** Relays and doors kept off metered nodes, and the choice of a next hop did not.

**Fix.** A packet goes to a metered neighbour only if no other brings it closer by a way that is at most two hops longer. In three runs of the tester's script, the metered host forwarded 73, 86 and 1,061 packets. Why the last had more was not traced.

**Tests.** `TestAMeteredHostIsTheLastResortOfARoute`.

**Cost.** Up to two more hops for such packets.

**Left.** With the metered host as its only neighbour, the device sent 14,478 packets through it. To drop those would leave the device no service, and would break every route through that host where `punch` is off.

## The second step

That left its keeper with a bill that had no bound. A metered host now drops others' bulk data, and has 190 bytes a second for their other packets, shared fairly, with a burst of 1 MiB. Bulk data takes any other way, however long.

| Option | Why, or why not |
|---|---|
| Forward nothing, as the expected failure asked | Two nodes that could open a direct path would never meet, so a cooperative of metered homes would lose its service. |
| Only small packets, within an allowance (kept) | It costs at most 0.5 GB a month. Only pairs that can open no direct path and have no other relay lose their way. |

The tests are `TestAMeteredHostThatIsTheOnlyWayPassesNoDataOn` and `TestNodesStillMeetThroughAMeteredHost`.
