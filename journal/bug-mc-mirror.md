Packages: s3. Release: 0.4. Status: current.

# `mc mirror -a` copied nothing, and exited with 0

**Fixed.**

**Found by** a model tester of the clients.

**How it showed.** MinIO's client of 2025-08-13 printed one error and exited with 0, towards a bucket, from one and between two.

**Cause.** It adds `metadata=true` to its listing, which got 501 like any unknown parameter, and it does not count a failed listing as a failure. With that accepted, its reads got 501 for `X-Amz-Tagging-Directive: ACCESS`.

**Fix.** Both only ask for more in the answer, and the client does without it, so both are accepted. It then mirrored four files of up to 70 MB in all three directions, and restored a changed file's mode.

**Test.** `TestMinIOsClientMayAskForMetadataAndTags`. There is no cost.
