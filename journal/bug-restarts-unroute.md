Packages: mesh. Release: 0.4. Status: current.

# After a few restarts of the hosts, a device was in no tree

**Found by** a model tester of home networks, by reading, and shown by a model tester of the core.

**How it showed.** Three hosts were restarted five times. A device that kept running still stored objects, but `status` and `doctor` said that it could not reach the cooperative.

**Cause.** A key's fourth claim of a root within five minutes is not believed, and among few hosts that left no root. A refused path was also never asked for again, so in simulation the device was still in no tree five minutes later.

**Fix.** A node with no living root in any tree believes such a claim. It remembers the others, and asks for each again once it may be believed.

**Test.** `TestADeviceStaysInATreeThoughEveryHostRestartsAgainAndAgain`.

**Cost.** A host that flaps can go on moving a node that has no other root.
