# A backup whose own file was overwritten vanished, and nobody was told

**Found by** a model tester of the clients. The node set the file aside, and then called all well. So the 30 days in which an undo helps passed, and pruning went on.

**Cause.** An examination counted as damaged only the backups that were still there.

**Fix.** It also notes each backup that the inventory has and the bucket lacks. The member is told, and nothing is pruned, until those are back or 30 days have passed. The node saves its inventory before it removes a backup itself, so that a crash raises no such alarm.

**Tests.** `TestABackupThatHasVanishedIsToldOfAndCanBeBroughtBack`, `TestABackupThatTheNodeRemovedJustBeforeACrashHasNotVanished`.

**Cost.** A member who removes or tags a backup with their own restic is told of that too, and the node's pruning waits. One write of the inventory for each backup that is removed or tagged.
