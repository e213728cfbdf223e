Packages: s3. Release: 0.4. Status: open.

# `aws s3 sync` exited with 0, and files were not stored

**Fixed while the node runs or [stops cleanly](bug-silent-stop.md). Impossible for a node that is paused or has crashed, or is [down behind a tunnel](bug-stop-behind-tunnel.md) with no service**, as that can send nothing, and the cli drops its own error.

**Found** by a model tester of the clients. Four default syncs on a 20 Mbit/s line printed nothing, and 27 of 100 files were missing.

**Cause.** The aws cli gives up after 60 s of silence, and version 2.36 loses that error. Its 60 s start when its kernel takes the last byte, up to 4 MiB before
the gateway reads it, and all uploads shared the line. Against a mock it also exited with 0 when it could not send for its time-out, and when the connection was closed.

**Fix.** The client is never left without a sign for a minute, whatever the line's speed.

| The client is | What it gets |
|---|---|
| Waiting for leave to send | A `100 Continue` that begins within 0.4 s, grows by a byte every 22 s, and ends when the [line has room](bug-wide-backup.md) |
| Sending | The gateway takes 2 MiB every 45 s, up to 8 MiB ahead of the line. Past that the aws cli gets 503, which it reports. |
| Waiting for the answer | Another such interim answer |
| Downloading | One of 256 bytes that were kept back |

Every operation also writes its own status. One that returns without doing so gets 500, where net/http would have sent an empty 200. None was found to do that on a failure.

**Tests.** `TestAClientWhoseKernelHoldsTheBodyHearsSomethingEveryMinute`, `TestAClientIsHeldUntilItsBodyCanMove`, `TestAnInvitedClientIsNeverLeftSending`,
`TestADownloadThatMovesSlowlyKeepsItsClient`, `TestAnOperationThatSaysNothingIsNoSuccess`. The tester's script stored 100 of 100 files, each at its first try.
So did the aws cli with two files of 24 MiB at 1 Mbit/s, and two of 7.9 MiB at 0.4 Mbit/s.

**Cost.** Up to 10 MiB of memory for each invited upload on a slow line. A refusal that takes over 0.4 s now comes after the body was invited.

**Rejected.** Whole `100 Continue` answers: the first sets the body off, and Go before 1.23 takes only five (from memory). A first form ended the interim answer whenever
a sign coincided with a read, and so sent too many; the race detector's timing showed it.
It also sent the interim answer to every client, and s3cmd took that for an error. Clients with no `User-Agent` get none. curl, rclone and restic take it.

**Not fixable here.** A gateway that is paused, or crashes, during the last of the three tries can send no sign. The manual says to sync again then.
Against a plain socket in place of Keyroute, `aws s3 cp` 2.36.47 made three tries and exited with 0, printing nothing, both when each connection was closed and when it stayed silent. On three answers of 503 it exited with 1.
`TestTheAWSCLIReportsAnUploadToAPausedNode` shows it with the real cli and a paused node. It is marked as failing only sometimes, since another version of the cli may pass.

**Now [a limit](../docs/limits.md#silent-timeout).** `e2e/testdata/against_minio.py` ran it against MinIO 2025-01-20 on loopback, with the server paused: the cli exited with 0, printed nothing, and stored nothing.
Its `_is_precondition_failed`, in `customizations/s3/results.py`, calls `get` on a response that is `None` after a broken connection. That has not been reported to its makers.
`keyroute doctor` tries the installed cli against a socket that closes each connection, and names it if it exits with 0. A list of versions would have held only the one that we have. The trial adds about 2 s of processor time.
