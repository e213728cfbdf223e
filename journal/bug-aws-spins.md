# If the node stopped during an upload, the aws cli and boto3 spun for ever

**Found by** a model tester of the clients. It came with the fix of [silent-timeout](bug-silent-timeout.md).

**How it showed.** `aws s3 cp` of 60 MB over 20 Mbit/s, with a clean restart of the node, never ended, kept a processor busy and ignored Ctrl-C: 4 runs of 4.

**Cause.** A waiting client had been sent the status line of a `100 Continue`, and an unfinished header. botocore then reads lines until an empty one, and does not notice the end of the stream.

**Fix.** The interim answer stops within its first line. botocore gets `HTTP/1.1` and spaces, with the status last, so a broken one is no answer and it tries again. Other SDKs get a reason phrase that grows.

**Not taken.** Resetting the connection: TLS's closing alert, or a proxy, turns that back into a plain end.

**Test.** `TestAnInterimAnswerThatBreaksOffIsNoAnswer`. The tester's script passes.

**Cost.** botocore's status line has more than one space before its code, which a strict proxy may refuse.
