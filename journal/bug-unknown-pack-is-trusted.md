Packages: backup. Release: 0.6. Status: current.

# An examination trusted every file that the inventory lacked

**Found by** a model tester of the fixes.

**How it showed.** A pack was overwritten while the node was down after a kill. The next backup was called complete, and could not be restored.

**Cause.** [The examination](bug-complete-backup-unrestorable.md) read only files whose ETags it knew, and the inventory was saved only when a step ended.

**Fix.** It reads every file that the inventory lacks, in spells of ten minutes so that backups go on. The inventory is saved each minute.

**Tests.** `TestAFileThatTheInventoryLacksIsReadBeforeItIsTrusted`.

**Cost.** After the upgrade from 0.5, each device downloads its whole repository once, and calls no backup complete until it has.
