Packages: status. Release: 0.4. Status: current.

# `doctor` measured the wrong disk when `blocks/` was on another

**Found by** a model tester of the commands, by reading. `TestDoctorMeasuresTheDiskThatHoldsTheBlocks` then showed it: with no room for blocks, it said that 132 GB was free.

**Cause.** It asked for the free space of the node's directory alone.

**Fix.** On a host it asks for that of `blocks/` too, and compares the offer with that. There is no cost.
