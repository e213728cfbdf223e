# After a restore, `history forget` promised to erase what stayed

**Found** by a model tester of the operator's tools.

**How it showed.** The command said that the laptops would erase a deleted file within four days. Twenty generations later `rescue read` still served it.

**Cause.** The old bucket names the same blocks, and is kept until its owner lets go.

**Fix.** The command says so before it asks, names `rescue let-go`, and promises only what it does. It cannot erase from the old bucket itself, as that has no quorum to take the owner's signature.

**Cost.** None.

**Test.** `TestForgettingSaysThatARestoredBucketsOldOneStays`.

**Still open:** the old bucket's copy stays. `TestForgettingErasesWhatWasDeletedSinceARestore` is the expected failure.
