Packages: backup. Release: 0.6. Status: current.

# A file that was moved over another during a backup was missed

**Found by** a model tester of the fixes.

**How it showed.** A new thesis was moved over an old one that restic had passed. The backup was called complete, and had only the old one.

**Cause.** A missing file was excused if its new path was in the backup.

**Fix.** The stored file's size and date are compared too. A file that is also changed has [its own entry](bug-moved-and-changed-file-in-no-backup.md).

**Tests.** `TestAFileThatIsMovedOverAStoredOneIsMissed`.

**Cost.** None.
