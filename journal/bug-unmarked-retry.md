# An unmarked retry of a conditional write is not always recognised

**Found** in the manual, which admitted it. It is **fixed in part**.

**Cause.** Only a note at the gateway ties such a retry to its first attempt. That note was not synced, so a power cut could lose it.

**Fix.** The note is synced before the write is sent. A retry at another gateway, or after an answer that was sent and lost, still looks like a rival.

**Cost.** Each unmarked conditional write syncs two directories. That was not timed.

**Test.** The sync has none. `TestARetryWithoutANameIsNotRefusedByAnotherGateway` is the expected failure.
