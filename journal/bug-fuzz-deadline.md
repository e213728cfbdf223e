Packages: scripts. Release: 0.4. Status: current.

# Go reported the end of a fuzzer's time as a failure

**Found by** CI, which failed with "context deadline exceeded" and no input, and traced by a model reviewer of CI: about 1 run in 150 for each of 23 fuzzers.

**Cause.** A race in Go's fuzzer between its deadline and the cancellation that should hide it.

**Fix.** `scripts/fuzz` gives each fuzzer a number of inputs, so there is no deadline. Its first argument is an effort, no longer a time.

**What failed.** A first fix pardoned exactly that output. It worked, but a pardon can hide a real hang, so it is gone.

**Cost.** Replaying a cached corpus counts towards the number, so a machine with a large one explores less at effort 1.

**Test.** None can show a race in the toolchain. `.ci/run` runs the script.
