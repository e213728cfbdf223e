# Behind a tunnel, the aws cli and boto3 still spun if the node stopped

**Found by** a model tester of the fixes. It is what the fix of [aws-spins](bug-aws-spins.md) left. **Fixed for a stop, and open for a crash.**

**How it showed.** Both uploaded over 1 Mbit/s through a plain forwarder of TCP. The node was stopped after 320 s, and 75 s later both still ran at full speed. boto3 on Debian 12's Python 3.11 did the same over TLS, with no forwarder.

**Cause.** After twelve signs a client has `HTTP/1.1 100`. A forwarder turns the reset into a plain end, and botocore then reads for ever.

**Fix.** A stop finishes each interim answer before it closes the connection.

**What is left.** A crash can finish nothing. Only eleven bytes of valid HTTP come before the status, and invalid ones [lost uploads](bug-aio-silent-put.md).
To end the wait after those would set the body off, or use up a try, and so bring [silent-timeout](bug-silent-timeout.md) back, which is worse.

**Tests.** `TestAStopFinishesAnInterimAnswer`. `TestACrashBehindATunnelLeavesBotocoreNoUnfinishedStatus` is the expected failure. There is no cost.
