Packages: s3. Release: 0.4. Status: current.

# With TLS, two large PUTs shut out every other upload of the aws cli

**Found by** a model tester of the clients. It was a gap in the fix of [two-big-puts](bug-two-big-puts.md). A note of 2 KB waited 417 s behind two videos on 4 Mbit/s.

**Cause.** Over TLS botocore sends chunks with no `Content-Length`. The gateway counted the videos as short, and the note as large.

**Fix.** One function gives a body's length, from `X-Amz-Decoded-Content-Length` if need be, wherever the gateway plans by it.

**Test.** `TestAChunkedBodyWaitsByItsDeclaredLength`. The tester's script passes. There is no cost.
