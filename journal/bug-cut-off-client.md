# A write whose client was cut off can replace that client's next one

**Open.** The fix of [abandoned-request](bug-abandoned-request.md) left it. A model reviewer of the manual found that the promises did not say so. It has not been tried on real processes.

**How it shows.** A client on another machine has sent a write, and loses its path to the gateway. It gives up, and stores the same key through another gateway. The first then reserves a version, and replaces the later write.

**Cause.** No word of the client's giving up arrives. To the gateway this is the same as two clients that race, of which either may win.

**Why it stays.** Only the client knows that it has stopped waiting, and S3 has no way to ask it before a write. No fix was tried. The gateway itself gives up after 45 s without progress.

**Test.** `TestARequestWhoseClientWasCutOffReplacesNoLaterWrite` is the expected failure. It has no network: the cut is only that the request is never ended.
