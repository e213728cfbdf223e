Packages: s3. Release: 0.4. Status: current.

# `aws s3 cp` between buckets exited with 0, and there was no copy

**Found** by a model tester of the fixes to writes. It came with the fix of [s3fs-complete](bug-s3fs-complete.md). The copy failed after 20 s, and the gateway broke the connection after its `Error`.

**Cause.** The aws cli (2.36) loses a connection error on its last try, and reports success.

**Fix.** A request from one of Amazon's SDKs, which all read the `Error`, gets a whole answer. Only other clients have the connection broken.

**Test.** `TestASlowRequestThatFailsEndsAsAWholeAnswerOnlyForAnSDK`.

**Cost.** None.

**Not done.** To keep the status back with an interim answer would fail long copies for rclone, which waits five minutes for a status.
