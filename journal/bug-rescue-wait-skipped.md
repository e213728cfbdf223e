Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# A restart let a rescue serve before the seats that it gave up had stopped

**Found by** a model reviewer of the fence, by reading, and then shown in simulation.

**How it showed.** The seats of a rescue restarted during its wait, and served at once. The given-up seats woke from a short nap, still sure of themselves, and gave an old value.

**Cause.** At a start, a host took any epoch after a rescue's first as a sign that the wait was over. That epoch begins as soon as most homes hold the rescue, which is when the wait begins.

**Fix.** A host stores the rescues that it has been sure of. After a restart it waits out any other from the beginning.

**Test.** `TestARestartDoesNotCutARescuesWaitShort`.

**Cost.** One commit for each batch of rescues.

**What failed.** At first, a file of an earlier version had to wait as well, and `TestUpgradeAllAtOnceAfterARescue` failed. Such a file now keeps the old rule for one start.
