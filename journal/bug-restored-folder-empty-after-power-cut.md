Packages: backup. Release: 0.6. Status: current.

# A restored folder had empty files after a power cut

**Found by** a model tester of the operator's tools.

**How it showed.** Seven seconds after "Restored", an image of the disk had the folder under its final name, and its files were empty.

**Cause.** restic does not sync what it restores, and the node renamed the folder at once.

**Fix.** Every file and folder is synced before the rename, but for those whose own permissions keep their owner from opening them.

**Tests.** `TestARestoredFolderOutlastsAPowerCut`.

**Cost.** One fsync for each.
