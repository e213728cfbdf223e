Packages: index. Release: 0.4. Status: current.

# Hosts with different `generation` settings kept partitions frozen

**Fixed**, but for [a crash as a generation ends](bug-mixed-generations-freeze.md). Found by a model tester of the late fixes, on [real processes](leads-of-rescues.md).

**How it showed.** With 60 s on one laptop and a day on the others, epochs changed without end. In simulation writes failed or took 35 s.

**Cause.** That laptop froze the partition to begin a generation, and the others refused one so early. The next epoch was then already due on it.

**Fix.** Hosts tell each other their settings. A seat ends a generation once it is over by its own setting and by those of a quorum. With equal settings nothing changes.
A seat with a longer setting still refuses so early a generation. The quorum does without its vote, unless one of them is lost in mid-change.

**Test.** `TestAGenerationLastsAsLongAsAQuorumSays`. Six of its eight cases fail without the fix. None loses a seat during a change. The tester's run on real processes was not repeated.

**Cost.** A field in each report and check. A seat that every quorum needs can put a generation off, for up to a year.
