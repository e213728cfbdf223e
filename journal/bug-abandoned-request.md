Packages: s3. Release: 0.4. Status: current.

# A gateway woke, and committed what its client had given up on

**Found** by a model reviewer of the gateway, with a simulated suspend. A client on another machine timed out and wrote again elsewhere. The gateway woke and replaced that write.

**Cause.** A version outranks all that came before its reservation. That is right only if the client is still waiting then, and nothing asked.
A sleeping machine does not hear the connection close, and its 45 s timer stands still.

**Fix.** After every reservation, of an object or of a policy, the gateway asks whether the client may have given up. If so the version is not used.

| The client may have given up if | Seen by |
|---|---|
| It has closed the connection | asking the kernel, as net/http's own goroutine may not have run yet after a pause |
| The machine slept since the request's head | the wall clock gaining over a second on elapsed time |
| It is on another machine, and this one was paused since, or woke under 2 s before | a beat each second. The request may have lain unread in the kernel. |

A version that passed the check stays safe for as long as a later deletion's tombstone is kept. Seats refused an older record only if it named blocks or was a tombstone,
so an empty object could come back. They refuse that too (`TestAnEmptyObjectThatSleptForAMonthDoesNotComeBack`).

**Test.** `TestARequestThatSpansASleepReplacesNoLaterWrite`, `TestADeleteBucketThatSpansASleepLeavesTheBucket`,
`TestAClientThatHungUpIsNoticedBeforeNetHTTPHasHadItsTurn` and `TestARequestFromAnotherMachineIsRefusedJustAfterAPause`. No real suspend was run.

**Cost.** A write that spans a sleep, or a forward step of the clock, gets 503 and must be sent again. A part of a multipart upload is the most that is repeated.

**Not done.** A client that is cut off from a running gateway, and gives up sooner than the gateway does, passed these checks. That is [cut-off-client](bug-cut-off-client.md).
