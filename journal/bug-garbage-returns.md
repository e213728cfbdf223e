Packages: repair. Release: 0.4. Status: current.

# Garbage could pass back and forth between its holders

**Found by** a model tester of blocks, by reading. It takes a `collect_grace` well under `generation`, or a copy that was made while the index did not answer.

**Cause.** Before fetching a block, a host asked the index whether it was garbage only if the source had held it for a generation. A copy that has just been made looks young, whatever its age.

**Fix.** In a volume where it has collected anything since it started, a host asks about young blocks too.

**Test.** `TestGarbageIsNotFetchedBackFromAYoungCopy`.
