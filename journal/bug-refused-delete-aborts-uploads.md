Packages: object. Release: 0.4. Status: current.

# A DeleteBucket that was refused had destroyed the uploads

**Found** by a model tester of the index. DeleteBucket raced a PUT and got 409. The bucket's multipart upload was gone in 32 of 40 races.

**Cause.** Uploads were aborted before the closing was written, and so outside the atomic step.

**Fix.** Uploads and parts end with the bucket, below its floor, as settings do. Nothing is written before the verdict.
Afterwards the deleting device puts tombstones over them, still below the floor, so that their blocks are collected.

**Test.** `TestAnUploadEndsWithItsBucketAndNotBefore`, with a PUT at every step of the deletion.

**Cost.** The closing lasts while every part's record is read. If the device stops right after the verdict, the parts' blocks stay for 30 generations.
