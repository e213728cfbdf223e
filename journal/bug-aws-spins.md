Packages: s3. Release: 0.4. Status: current.

# If the node stopped during an upload, the aws cli and boto3 spun for ever

**Found by** a model tester of the clients. It came with the fix of [silent-timeout](bug-silent-timeout.md).

**How it showed.** `aws s3 cp` of 60 MB over 20 Mbit/s, with a clean restart of the node, never ended, kept a processor busy and ignored Ctrl-C: 4 runs of 4.

**Cause.** A waiting client had been sent the status line of a `100 Continue`, and an unfinished header. botocore then reads lines until an empty one, and does not notice the end of the stream.

**Fix.** While an interim answer is unfinished, the connection is set to be reset if it is closed, as by a crash. A stop finishes the answer first. botocore takes a reset for a failure, and tries again.
The answer also goes out a byte at a time from its start, so for the first four minutes a client has no status at all.

**What failed.** Spaces before the status, for botocore alone. They [misled aiobotocore](bug-aio-silent-put.md).

**Tests.** `TestAnInterimAnswerThatBreaksOffResetsItsConnection` and `TestASlowInterimAnswerIsValidAndLongSaysNothing`. The tester's script passes.

[A crash behind a tunnel](bug-interim-spins.md) took a further fix.
