Packages: object. Release: 0.4. Status: current.

# Gateways asked for a listing's turn in step, and none got it

**Found by** a model reviewer of the gateway, from `TestABucketWithNoSnapshotIsReadByFewAndGetsOne`, which failed about one run in six.

**How it showed.** Forty gateways listed a bucket with no snapshot at the same instant. The writer's turn was never granted, and no listing answered within 45 s. No answer was wrong.

**Cause.** Each seat gives the turn to its first caller, so every gateway got a minority or nothing. All gave their seats back, and all came again after the same wait.
The test had a race of its own too: it cleared its count of readers, without the lock, while the last reply to an earlier reader was on its way.

**Fix.** A seat says who has the turn. When nobody has a majority, the holder with the lowest key keeps its seats and asks again, and the others give theirs back.
So a split ends in a few round trips, however many gateways there are. The waits between looks are also partly random. The test waits for the late reply, and takes the lock.

**Tests.** `TestOneOfTheGatewaysThatAskAtOnceGetsTheTurn` ("0 gateways got the turn" without the fix) and `TestGatewaysThatListAtOnceAreAllAnswered` ("40 of 40 listings had no answer"), in `internal/object`.

**Cost.** The reply to `index.turn` is a key in place of a flag.
