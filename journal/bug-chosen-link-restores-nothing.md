Packages: backup. Release: 0.6. Status: current.

# "Restored" brought only a link to the live folder

**Found by** a model tester of backup and restore.

**How it showed.** `~/Pictures` was a link to a second disk. Restoring it exited with 0, and showed the damaged photos of today.

**Cause.** A chosen folder is stored under its real path, and a restore took the link at the member's path for what they wanted.

**Fix.** A restore of a link alone is refused. That, and a path that the backup lacks, name the folders that it has.

**Not taken.** Following the link on this device. It may lead elsewhere by now, and a new laptop does not have it.

**Tests.** `TestALinkIsNotRestoredInPlaceOfItsFolder`.

**Cost.** A link comes back only with the folder above it.
