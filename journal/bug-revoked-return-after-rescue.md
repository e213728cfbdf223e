Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# Laptops that were revoked before a rescue never handed in their writes

**Found by** a model tester of the commands, on real processes.

**How it showed.** Two homes of three went dark with five acknowledged PUTs. The members revoked them, as the manual says, and rescued. Both came back with whole disks, and the five objects stayed 404.

**Cause.** Records came back only by the returning laptop's own call, and nobody takes a removed laptop's calls. Its word also did not count as a second home, and the survey did not ask it.

**Fix.** While a partition is salvaging, its seats call the removed laptops every 15 s, and copy from those that answer by the rules of an offer. They skip one whose copy is so old that it may hold names
whose tombstones have expired. A removed laptop counts as its home. The survey asks removed laptops too, and believes the chains of those that were seats.

**Test.** `TestRemovedLaptopsBringTheirWritesBack`, in which they return before the rescue or after it.

**Cost.** For the 30 generations after a rescue, each seat makes one call every 15 s to each removed laptop. In that time, removed laptops of two homes can pass on a thief's record, as admitted ones always could.
