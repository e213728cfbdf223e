Packages: object. Release: 0.6. Status: current.

# A Complete that 0.5 had left half done still overwrote later writes

**Found** by a model tester of the fixes. A client hung up in a Complete through 0.5, every node was upgraded, and the key was overwritten. The repeated Complete put the old contents back.

**Cause.** The fix of [repeated-complete-overwrites](bug-repeated-complete-overwrites.md) searches for a named write, and 0.5 had made a plain one.

**Fix.** New endings are marked. For any other, the gateway first looks for the upload's contents in the key's record and its history.

**Cost.** If the key has had a plain write since about the start of such an upload, and the history is forgotten or the client is a guest, the repeat gets 503 until the upload is aborted.
A Complete that a gateway of 0.5 is still running, or repeats itself, has the old bug.

**Test.** `TestACompleteThatAnEarlierReleaseBeganStoresItsObjectOnce`.
The first fix missed a plain write that a rival had barred, as its record then looks like a conditional one. The test's case `resumed` shows that.
