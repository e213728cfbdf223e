# A backup can be called complete after a disk or a file was swapped

**Open. Found** by the model that fixed the backups, by reading. Neither case has been run.

**Cause.** A disk counts as gone only if its place is empty or on another mount. And a backup makes three passes at most, so a file that is moved and rewritten during the last looks deleted.

**Test.** None yet.
