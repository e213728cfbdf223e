Packages: s3. Release: 0.4. Status: current.

# `mc mv` between buckets exited with 0, and the file was in neither

**Found** by a model tester of the clients. The copy failed after more than 20 s, as laptops slept or the quota ran out. MinIO's client took it for a success, and deleted the source.

**Cause.** Such a failure is a 200 with an `Error` element, after which the gateway [breaks the connection](bug-s3fs-complete.md). This client decodes any document as a result, and stops reading at its end.

**Fix.** The element is left unclosed, so a parser reads on and meets the break. Amazon's SDKs still get a whole answer.

**Test.** `TestASlowRequestThatFailsEndsAsAWholeAnswerOnlyForAnSDK`.

**Cost.** A client that is not Amazon's, but does look for an `Error`, reports a broken answer and not its cause.

**Not done.** A client that reads no body at all can be helped only by a true status. To hold that back would fail every copy that outlasts the client's wait for one.
