Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# With two sick disks among five homes, hosts refused the rescue

**Found by** a model tester of the index's later fixes, on real processes, in 2 runs of 2.

**How it showed.** Five homes. After a power cut, two laptops come back with their index on a read-only file system, and every bucket gets 503.
`keyroute rescue` names those two, and three members sign. The last is told that a host refuses the plan, and the 503s go on. With the two switched off, the same rescue works. Nothing is lost.

**Cause.** There were two. The plan leaves out hosts that can store nothing, and so names three seats. A host that checked it counted all five that answered, allowed for one that had just woken, and wanted four.
And a host that cannot even open its index fails the probe that asks how it stands. It had answered the hearing, so it counted as a live seat, and the partition as not stuck.

**Fix.** In both checks, a host that says that it can store nothing counts as a silent one does. A liar gains nothing, as it could be silent.

**Test.** `TestTwoSeatsThatCannotWriteCanBeRescued`, with full disks and with an index that cannot be opened.

**Cost.** One more call to each host, where a plan would otherwise be refused.

**What failed.** Fixing the count alone passed the test with full disks, and the tester's script was still refused. The second case of the test fails in the same way.
