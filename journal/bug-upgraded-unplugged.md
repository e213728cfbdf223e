Packages: block. Release: 0.4. Status: current.

# `retire` said "safe to unplug" if the disk was absent at the first start after an upgrade

**Found by** a model tester of the fix of [`retire-unplugged`](bug-retire-unplugged.md). The laptop had handed on nothing.

**Cause.** A disk was noted only once this version had seen it.

**Fix.** A disk that got its blocks before there were marks always gets the same mark. So a host that has an index, no notes and an empty block directory can note that mark unseen.

**Cost.** As first made, it [missed a disk that never existed](bug-first-disk-missed.md).

**Test.** `TestADiskThatIsAbsentWhenMarksBeginIsMissed`, which fails without the fix.
