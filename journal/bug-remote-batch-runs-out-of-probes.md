Packages: s3. Release: 0.6. Status: current.

# A batch delete from another machine got 503 after minutes

**Found** by a model tester of the fixes. A client that takes no interim answer sent 200 deletes of one key, and got 503 after 218 s.

**Cause.** The fix of [cut-off-client](bug-cut-off-client.md) sends a byte of the answer before each write. Steps on one key run one after another, so each took a byte, and the bytes ran out.

**Fix.** Such a client's batch begins its answer after 20 s, and goes on with spaces.

**Cost.** After that the status cannot change, so a failure shows only in the body.

**Test.** `TestALongBatchFromASimpleClientOnAnotherMachineEnds`.
