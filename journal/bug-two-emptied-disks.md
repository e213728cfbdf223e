Packages: index. Release: 0.6. Status: open.

# Two emptied disks of four leave partitions stuck

**Open.** A model tester of the core saw it once. No fix has been tried.

**How it shows.** Two of four laptops had their indexes emptied a minute apart, on an overloaded machine. 67 partitions then stayed stuck with all four awake.

**Cause,** by reading. A quorum counts only one empty disk, as such a disk has forgotten its votes as well as its records. Unused partitions change their seats slowly, so some had probably not yet replaced the first.
A [mended file](bug-running-seats-never-count-again.md) counts again by copying the whole seats, but it still has its votes.

**Test.** `TestTwoWholeSeatsOfFourRefillTwoEmptiedDisks` is the expected failure. It empties both at once.

A later model tester saw it once among five homes too, beside other faults: 308 partitions were still stuck after two minutes.
