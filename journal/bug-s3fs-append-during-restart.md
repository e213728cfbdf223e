Packages: console. Release: 0.6. Status: current.

# With the recipe for s3fs, an append during an outage replaced the file

**Found by** a model tester of the clients.

**How it showed.** The node was away for 28 s. `echo today >>diary` exited with 0, and left only that line.

**Cause.** When s3fs gives up on a HEAD, it asks whether the name is a folder. It takes a true 404 to that for the file's absence, and stores an empty one. Each request is valid.

**Fix.** The recipe mounts read-only, and says why. s3fs itself is unchanged, so a mount that writes still loses the file.

**Not taken.** `-o retries=20` only lengthens the outage that it takes.

**Tests.** `TestManualAdvisesNoMount`: reading [proved unsafe too](bug-mount-append-zeroes-file.md).

**Cost.** No writing through s3fs.
