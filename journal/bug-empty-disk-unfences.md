Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# One emptied disk let seats that a rescue gave up serve again

**Found by** a model tester of the index's fixes, among five homes. A laptop that started with an empty index knew of no rescue, and its agreement completed the half of the homes that two given-up seats needed. They gave a stale read, and acknowledged a PUT that was lost.

The cause, the fix, its cost and its test are in [the entry on the fence's gaps](bug-sibling-unfences.md). [A restart](bug-empty-disk-restarted.md) then got round that fix.
