Packages: s3. Release: 0.6. Status: current.

# An upload to a paused node was dated by its waking, so a sync never sent a later edit

**Found** by a model tester of the clients.

**Cause.** An upload counted as begun when the gateway read its head, which had waited in the socket.

**Fix.** A PUT from the same machine is dated no later than the end of the second in which it was signed. An edit within that second can still be missed. The start of that second would have syncs send fresh files twice. Links and signatures of version 2 are dated as before.

**Cost.** None.

**Test.** `TestAnUploadThatWaitedForAPausedGatewayIsDatedByItsSignature`.

## In 0.7

That fix let a client's clock date an object: a client ten minutes slow made an overwrite older than what it replaced. A PUT now gets 503 if it arrives within 2 s of the end of a pause or a sleep, and its signature is not plainly new.
Its client reads the file again for the retry. Dating it by the start of the pause was rejected, as a mirror made during the pause would then look newer.

**Cost.** One retry for each such PUT. A pause under 8 s is not noticed, and counts as a delay in the network.

**Test.** `TestAnUploadThatWaitedForAPausedGatewayIsNotDatedByItsWaking` pauses a real process.
