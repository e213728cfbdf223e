Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# One emptied disk let the branch that a rescue gave up outvote it

**Found by** the model that fixed [empty-disk-restarted](bug-empty-disk-restarted.md), in simulation.

**How it showed.** Four hosts of seven held a rescue, and one lost its disk. The three given-up seats woke at night, and taught it their branch. From then on hearings preferred that, by four to three.
Its seats stayed in doubt, so the bucket answered 503 with every laptop awake.

**Cause.** A rescue counted as taken by the hosts that held it at that moment.

**Fix.** A host's vote on the way from the rescue counts too, as it outlasts the disk. A chain keeps the first link after a rescue, and that link needs four votes, or those of all its seats if they are fewer.

**Test.** `TestARescueOutlastsOneHoldersDisk`, which has a guard.

**Cost.** A rescued partition's chain is one link longer. A rescue with four seats needs them all to begin.

**What failed.** With three votes of four, 6 runs of 32 still failed.
