Packages: index. Release: 0.6. Status: current.

# Plain PUTs of a very busy key got 503 while Completes raced with them

**Found** by a model tester of the core, with 128 clients and 8 uploads. It came with the fix of [repeated-complete-overwrites](bug-repeated-complete-overwrites.md).

**Cause.** Each Complete sets a bar. The PUTs that it stops go on as updates, and set further bars. An update loses its attempt whenever the newest plain record is not yet on a majority, so new PUTs starved them.

**Fix.** A gateway's new plain write waits for those of the same name that it has resumed as updates. It waits only for those that came before it.

**Cost.** A key with such races takes fewer writes. One run each of the tester's script, for 55 s on four shared cores:

| | PUTs stored | PUTs with 503 | Completes | Slowest request |
|---|---|---|---|---|
| Before | 6,267 | 76 | 13 | 65 s |
| After | 3,880 | 0 | 142 | 11 s |

**Test.** `TestANewPlainWriteWaitsForOneOfItsNameThatGoesOnAsAnUpdate`.
