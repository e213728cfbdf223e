Packages: mesh. Release: 0.4. Status: current.

# A stranger's frame cut off bulk data on a narrow line

**Found by** a model tester of the network, in the simulator.

**How it showed.** A linked stranger kept saying that a full-sized probe had arrived. A host on a line of 1,420 bytes then sent packets that did not fit, and none of 20 arrived.

**Cause.** The answer to a probe was believed from any neighbour.

**Fix.** It counts only from a peer that has just been sent a probe, and only admitted peers are.

**Test.** `TestAStrangerCannotHideANarrowLine`.

**Cost.** None. An admitted neighbour that is probed can still lie.
