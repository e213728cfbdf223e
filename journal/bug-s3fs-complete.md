Packages: s3. Release: 0.4. Status: current.

# `cp` into an s3fs mount exited with 0, and the file was not stored

**Found** by a model tester of the clients. The laptop was paused for 25 s during CompleteMultipartUpload, which then failed.

**Cause.** A Complete or a copy that takes over 20 s is answered with 200 and spaces, and a failure follows as an `Error` element, as on S3. s3fs reads only the status.

**Fix.** After the `Error` the connection is closed without the answer's last chunk. The client then sees a failure, and retries. Amazon's SDKs are [excepted](bug-aws-silent-copy.md). A batch delete never sends its status early.

**Test.** `TestASlowRequestThatFailsEndsAsAWholeAnswerOnlyForAnSDK`.

**Cost.** Most clients report such a failure as a broken connection, and not by its cause. A retry that fails within 20 s has its own status.

**Not done.** To hold the status back with interim answers would fail long copies: rclone, for one, waits five minutes for a status.
