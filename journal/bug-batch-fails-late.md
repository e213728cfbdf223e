# Over HTTP/1.0, a remote batch that fails ends like one that succeeded

**Open.** No fix has been tried. A model tester of the fixes found it.

**How it shows.** A long batch delete from another machine fails after its answer has begun with 200. `curl -f` exits with 0.

**Cause.** The fix of [remote-batch-runs-out-of-probes](bug-remote-batch-runs-out-of-probes.md) begins the answer early, and in HTTP/1.0 the end of the connection is also the end of a whole body.

**Test.** `TestBatchFailsLate` is the expected failure.
