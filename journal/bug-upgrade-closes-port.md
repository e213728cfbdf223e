Packages: gateway. Release: 0.6. Status: open.

# A device refused S3 connections while it upgraded

**Fixed on Linux,** if the installed program is 0.6 or later. Not built for macOS or Windows.

**Found** in [the trials of upgrades](upgrades-tested.md), where some requests needed their third try. Clients report a refused connection, so nothing was lost in silence.

**Cause.** The old program closed its listener as it stopped, and the new one opened its own.

**Fix.** A keeper owns the listening sockets, and lends them to each program over a Unix socket (`gateway/port`). It runs in the supervisor, or in the service's second unit.
Between two programs, connections wait in the kernel's queue. After ten seconds the keeper answers 503, since [the aws cli does not report a time-out](bug-silent-timeout.md).
A node asks by address, so a changed `s3` setting closes the old sockets. A node that gets none listens by itself.

**Tests.** `TestADeviceTakesConnectionsWhileItsNewProgramStarts`, which was the expected failure, `TestARequestBetweenTwoNodesWaitsForTheSecond` and `TestAKeeperFollowsANewAddressAndLeavesTheOld`.

**Cost.** A stop takes 50 ms longer, in which connections that still wait get 503. While the second unit runs, a node in another directory, or one of 0.5, cannot use its port.

**Rejected** on paper: a second listener with `SO_REUSEPORT`. Closing it resets the connections in its queue, and a node cannot tell it from another node's.
