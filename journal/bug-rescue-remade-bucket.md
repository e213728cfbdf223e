Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# An object whose metadata was changed after a rescue vanished when the lost laptops returned

**Fixed.** Found by a model tester of the seats' fixes, on real processes.

**How it showed.** A bucket was emptied, deleted and made again on two laptops that a rescue gave up. Its old life was back, and one of its objects was copied onto itself. When the laptops returned, that object was gone. Later PUTs stayed.

**Cause.** A copy onto itself [keeps its old version](bug-rescue-then-copy.md) just after a rescue. That lay below the floor of the new life's policy. It also lay below the object's lost tombstone, which any seat without the copy would take and spread.

**Fix.** Such a copy carries, signed, the epoch in which it was reserved. A floor from before that epoch's rescue does not end it, so every seat can take the returning policy. A listing reads each object that lies below the floor.
The copy first sets a fence on every seat, and a seat with a fence takes no offered tombstone for the rest of its epoch. Every seat of a later epoch has the copy, but for a sleeper, which takes no offers. A second rescue keeps to the same rule.

**Tests.** `TestAChangeOfMetadataAfterARescueOutlastsALostDeletionOfItsBucket` failed for a shared bucket. `TestALostDeletionUndoesNoChangeOfMetadataOnASeatThatLacksIt` fails without the fence, and without the rule for a second rescue.
`TestAChangeOfMetadataAfterARescueStaysInTheListingOfALargeBucket` fails without the listing's reads.

**Cost.** One more field in such records. For 30 generations after a rescue, an older object's first copy onto itself in each epoch needs every seat: it gets 503 while only two homes are awake, or if the seats move just then.

**Tried and failed.** Seats first refused a policy whose floor would void such a copy. That lost the new life's grants, could not be done for a bucket whose old life had guests, and missed seats that lacked the copy.
To refuse all such copies for 30 generations would stop `chmod` and `touch` on every older file.
