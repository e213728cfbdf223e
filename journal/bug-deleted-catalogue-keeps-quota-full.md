Packages: block. Release: 0.6. Status: current.

# With `catalogue.v1` deleted, deleting objects did not relieve the quota

**Found by** a model tester of the blocks, on real processes.

**How it showed.** Keepers deleted the catalogues under running nodes. A member with a full quota then deleted everything, and still got 507 two minutes later.

**Cause.** A host finds a member's uploads in the catalogues, and took a missing one for an empty shard. The member's bytes stayed in its memory, and all counted as live.

**Fix.** A catalogue that has fewer records than the store counts is rebuilt from the files first.

**Test.** `TestAMembersUploadsAreFoundWithoutTheCatalogue`.

**Cost.** None.
