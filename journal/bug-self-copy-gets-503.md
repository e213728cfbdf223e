Packages: s3. Release: 0.6. Status: open.

# A copy onto itself gets 503 while others write its key

**Open. Found** by a model tester of the core. Four clients kept writing one key of a versioned bucket, and a fifth one's copy of it onto itself got 503 with no fault.

**Cause.** The copy reads its source before it has the key's turn, and must not bring back contents that have been replaced since. It starts again 16 times, and then gives up.
A fix must read the source under the key's reservation, as a change of tags does. But a copy may have to read all the contents, for a checksum or a signature, and cannot hold the turn for that long. No fix has been tried.

**Test.** `TestACopyOntoItselfGetsItsTurnAmongWritersThatNeverRest` is the expected failure.
