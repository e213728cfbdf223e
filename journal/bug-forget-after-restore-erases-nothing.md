Packages: object. Release: 0.6. Status: current.

# After a restore, `history forget` promised to erase what stayed

**Found** by a model tester of the operator's tools.

**How it showed.** The command said that the laptops would erase a deleted file within four days. Twenty generations later `rescue read` still served it.

**Cause.** The old bucket names the same blocks, and is kept until its owner lets go.

**Fix.** The command says so before it asks, names `rescue let-go`, and promises only what it does. It cannot erase from the old bucket itself, as that has no quorum to take the owner's signature.

**Cost.** None.

**Test.** `TestForgettingSaysThatARestoredBucketsOldOneStays`.

**In 0.7** the command fails instead, and offers to let go in the same step. That alone was not enough: a stuck partition keeps the records after its owner has let go, as they tell collectors whose the blocks are, and `rescue read` still served them.
Laptops now show such records to nobody. Their ciphertext stays on the disks, with any object that is small enough to lie in its record. `TestForgettingErasesWhatWasDeletedSinceARestore` fails without either part.

The cost is that a member must let go before they can forget anything in a successor's partition, even in a bucket that is newer than the restore.
