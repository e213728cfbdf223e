# With two sick disks among five homes, hosts refused the rescue

**Found by** a model tester of the index's later fixes, on real processes, in 2 runs of 2.

**How it showed.** Five homes. After a power cut, two laptops come back with their index on a read-only file system, and every bucket gets 503.
`keyroute rescue` names those two, and three members sign. The last is told that a host refuses the plan, and the 503s go on. With the two switched off, the same rescue works. Nothing is lost.

**Cause,** by reading. The plan leaves out hosts that can store nothing, and so names three seats. A host that checked it counted all five that answered, allowed for one that had just woken, and wanted four.

**Test.** `TestTwoSeatsThatCannotWriteCanBeRescued`.

**Tried.** Counting again without the hosts that say that they can store nothing. The tester's script was still refused, in one run on a heavily loaded machine. The reason is not known, so the change was left out.

**Still open.** Switch the sick laptops off, and rescue again.
