Packages: s3. Release: 0.4. Status: current.

# Behind a tunnel, the aws cli and boto3 still spun if the node stopped or crashed

**Fixed,** unless the device's disk has under 1 GiB to spare beyond the waiting bodies.

**Found by** a model tester of the fixes. It is what the fix of [aws-spins](bug-aws-spins.md) left.

**How it showed.** Both uploaded over 1 Mbit/s through a plain forwarder of TCP. The node was stopped or killed after 320 s, and 75 s later both still ran at full speed. boto3 on Debian 12's Python 3.11 did the same over TLS, with no forwarder.

**Cause.** After twelve signs a client has `HTTP/1.1 100`. A forwarder turns the reset into a plain end, and botocore then reads for ever. It does so only while it waits for leave to send: after its body, Python's own parser reads the answer.

**Fix.** A stop finishes each interim answer before it closes the connection. A crash can finish nothing, so botocore is held for at most 198 s, which is ten signs.
Its body is then taken onto the disk, under a key that is only in memory, and keeps its place in the queue. The client waits for its answer instead.

**Tests.** `TestAStopFinishesAnInterimAnswer` and `TestACrashBehindATunnelLeavesBotocoreNoUnfinishedStatus`. With the tester's script and a kill, both clients exited with 1 within 8 s. Behind a tunnel that goes on accepting, the cli [can exit with 0](bug-stop-behind-tunnel.md).
At 2 Mbit/s, with and without TLS and with no retries allowed, they stored 11 files of 11 rightly, with up to five bodies on the disk at once.

**Cost.** Disk space for the bodies that wait that long, in `waiting/`. Without room the client is held as before, since a refusal would cost it a try.

**Rejected.** More bytes before the status: only eleven are valid HTTP, and invalid ones [lost uploads](bug-aio-silent-put.md).
