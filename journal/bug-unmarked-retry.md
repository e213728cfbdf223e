Packages: bucket, s3. Release: 0.6. Status: open.

# An unmarked retry of a conditional write is not always recognised

**Found** in the manual, which admitted it. It is **fixed in part**.

**Cause.** Only a note at the gateway ties such a retry to its first attempt. That note was not synced, so a power cut could lose it.

**Fix.** The note is synced before the write is sent. A retry at another gateway, or after an answer that was sent and lost, still looks like a rival.

**Cost.** Each unmarked conditional write syncs two directories. That was not timed.

**Test.** The sync has none. `TestARetryWithoutANameIsNotRefusedByAnotherGateway` is the expected failure.

**Now [a limit](../docs/limits.md#unmarked-retry).** `e2e/testdata/against_minio.py` ran it against MinIO 2025-01-20 on loopback, behind a relay that dropped the first answer. The retry got 412, and the object had the writer's own bytes.
Take two runs. In one, a client's first request is stored, its answer is lost, and it sends the request again. In the other the answer arrives, and a rival sends the same bytes. The servers see the same in both.
Success would tell two rivals that both hold a lock. 409 would take the 412 from every lock file whose contents are fixed, such as an empty one, and its clients would never learn that they have lost.
