Packages: backup. Release: 0.6. Status: current.

# Each backup stored all the earlier ones again

**Found by** a model tester of the clients.

**How it showed.** With the buckets mounted in the home folder, 20 MiB of files took 20 MiB more at each backup.

**Cause.** The mount shows the backups' own bucket.

**Fix.** A device's repository is left out, if it lies in a folder named as that bucket is, or at the top of a mount.

**Test.** `TestABackupDoesNotStoreTheBackups`.

**Cost.** None.
