Packages: backup. Release: 0.6. Status: current.

# The advised undo removed all later backups

**Found by** a model tester of the fixes.

**How it showed.** A pack was deleted, and the node advised an undo. Undoing the bucket brought the pack back, and removed the backups that had been made since.

**Cause.** An undo also removes what was added later, and the advice did not say what to undo.

**Fix.** The advice is to undo each lost file alone, and says why. An undo of the whole bucket does what it did.

**Tests.** None: only the advice has changed.

**Cost.** None.
