# An upload to a paused node was dated by its waking, so a sync never sent a later edit

**Found** by a model tester of the clients.

**Cause.** An upload counted as begun when the gateway read its head, which had waited in the socket.

**Fix.** A PUT from the same machine is dated no later than the end of the second in which it was signed. An edit within that second can still be missed. The start of that second would have syncs send fresh files twice. Links and signatures of version 2 are dated as before.

**Cost.** None.

**Test.** `TestAnUploadThatWaitedForAPausedGatewayIsDatedByItsSignature`.
