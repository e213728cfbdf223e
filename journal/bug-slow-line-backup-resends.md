Packages: backup. Release: 0.6. Status: current.

# On a slow line, the backup abandoned its uploads and began them again

**Found by** a model tester of the clients. At 500 kbit/s the node sent 124 MB in 33 minutes, and had stored 17 MB.

**Cause.** restic 0.18 cancels a request that has not moved for five minutes. It sends several packs at once, and those wait longer than that for their turn.

**Fix.** The node gives restic a limit of a day, if that has the flag. The gateway itself ends a request that is stuck. The manual gives the flag to members who run restic themselves.

**Test.** `TestAnUploadThatWaitsForItsTurnIsNotAbandoned`.

**Cost.** One run of `restic --help` before most calls.
