Packages: object. Release: 0.6. Status: current.

# A further `restore --as` said nothing of deletions that it had found since

**Found** by a model tester of the operator's tools, by reading. A simulated cooperative showed it.

**How it showed.** A first run copied an object. A second found its deletion, left the copy in place, and exited with 0.

**Cause.** Both passes went through only what the found bucket still has.

**Fix.** A further run also goes through the versions that are found to be deleted. It names each key of which the new bucket has such a copy, and exits with 1. It deletes nothing, as clients may rely on the copy.

**Cost.** One more pass over the found records, and a read for each deleted version.

**Test.** `TestAFurtherRunNamesCopiesWhoseDeletionItHasFoundSince`.
