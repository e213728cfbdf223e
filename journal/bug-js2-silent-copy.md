Packages: s3. Release: 0.4. Status: current.

# A slow copy that failed never ended for version 2 of Amazon's JavaScript SDK

**Found** by a model tester of the clients. It came with the fix of [s3fs-complete](bug-s3fs-complete.md). The SDK's promise was neither kept nor rejected, and the program exited with 0.

**Cause.** The gateway broke the connection after its `Error`, as it did not know this SDK for one of Amazon's. The SDK loses such a break.

**Fix.** Every `User-Agent` that begins with `aws-sdk-` gets a whole answer.

**Test.** `TestASlowRequestThatFailsEndsAsAWholeAnswerOnlyForAnSDK`.

**Cost.** None.
