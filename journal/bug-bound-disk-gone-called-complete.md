Packages: backup. Release: 0.6. Status: current.

# A backup without a bind-mounted disk was called complete

**Found by** a model tester of the clients.

**How it showed.** After a boot without the disk, its bind mount showed an empty folder.

**Cause.** Anything that was mounted there passed for the disk.

**Fix.** A mount that had files and has none is a missing disk. Another disk with files at the same place still passes, as the backup then has all that is there.

**Test.** `TestAMountThatHasLostAllItsFilesIsAMissingDisk`.

**Cost.** A disk that is emptied on purpose must be left out.
