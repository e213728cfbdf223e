Packages: status. Release: 0.4. Status: current.

# `doctor` told the keeper of a full disk to replace it

**Fixed.** **Found by** a model developer, who upgraded cooperatives from each release on full disks.

**How it showed.** With no room to rewrite the index, `doctor` said "Check the disk and its cable, or replace it", and `status` said that the disk did not work. If every laptop was full, neither said to free space.
Such a disk has all its data, and replacing it would lose that.

**Cause.** Any failure of the index's file was reported as the disk's.

**Fix.** A host says when the failure is a lack of room. Both commands then name the laptop and say to free space. `keyroute rescue` lists that among its advice when too few homes can take part.

**Test.** `TestAFullDiskIsNotCalledBroken`. That a real full disk is reported so was seen only in the trials below.

**Cost.** None known.

**What held.** Each trial had real processes, 12 buckets and 1,800 objects, and each node its own tmpfs. About 1,790 objects were read back after each, with the listings. None was lost or wrong.

| Trial | From | Result |
|---|---|---|
| 1 of 3 laptops, 2 of 5, or all nodes full, with 0 or 300 kB free | 0.1, 0.2 and 0.3; five trials | No node exited. Buckets answered 503, and served within seconds of having room, with no restart. |
| Each node killed 60 times in its first 260 ms | 0.1 and 0.2 | 155 kills left a half-made file. The next start finished, and left none. |

**What is left.** If all laptops restart at once, one that is full stops the buckets until it has room, since disks that have restarted need more of the seats. Even a file of 0.3 needs room for one commit. That is a case of [one-home-stops-all](bug-one-home-stops-all.md), and `TestThreeSeatsGoOnAfterAPowerCutThoughOneDiskIsFull` is its expected failure.
