Packages: s3. Release: 0.6. Status: current.

# Over HTTP/1.0, a remote batch that failed ended like one that had succeeded

**Found** by a model tester of the fixes. `curl -f` exited with 0.

**Cause.** The fix of [remote-batch-runs-out-of-probes](bug-remote-batch-runs-out-of-probes.md) begins the answer early, and in HTTP/1.0 the end of the connection is also the end of a whole body. Slow copies and Completes had the same fault.

**Fix.** Such a connection is reset.

**Cost.** The client may not get the text of the error.

**Test.** `TestAnAnswerThatIsCutShortDoesNotLookWholeOverHTTP10`.
