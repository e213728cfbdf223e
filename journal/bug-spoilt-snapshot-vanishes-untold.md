Packages: backup. Release: 0.6. Status: current.

# A backup whose own file was overwritten vanished, and nobody was told

**Found by** a model tester of the clients. The node set the file aside, and then called all well. So the 30 days in which an undo helps passed, and pruning went on.

**Cause.** An examination counted as damaged only the backups that were still there.

**Fix.** It also notes each backup that the inventory has and the bucket lacks. The member is told, and nothing is pruned, until those are back or 30 days have passed. The history says which of them the node removed itself.

**What failed.** At first the inventory alone decided. A model tester of the fixes restored an older one, and the node reported its own pruning.

**Tests.** `TestABackupThatHasVanishedIsToldOfAndCanBeBroughtBack`, `TestABackupThatTheNodeRemovedItselfHasNotVanished`.

**Cost.** A member who removes or tags a backup with their own restic is told of that too, and the node's pruning waits. One read of the history for each backup that is missing.
