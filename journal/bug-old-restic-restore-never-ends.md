Packages: backup. Release: 0.6. Status: replaced by [restores in batches](restore-in-batches.md).

# With restic 0.16, an interrupted restore could fail at every rerun

**Fixed.** Found by a model tester of the clients.

**How it showed.** The folder had a named pipe. Each rerun fetched everything again, failed, and blamed the bucket.

**Cause.** restic 0.16 does not replace a pipe that it has made before.

**Fix.** Pipes and devices were removed before restic went on. That went when [0.16 was refused](bug-backups-on-other-systems.md).
