Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# After a rescue under 0.1, returning laptops replaced later writes

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** Members rescued under 0.1, overwrote one key and deleted another, and upgraded. When the lost laptops were switched on, both keys had their contents from before the rescue.

**Cause.** A later write is protected by the epoch in its version, or by its generation. Versions of 0.1 hold no epoch, and its rescues began no generation. So the name that had been written more often won.

**Fix.** After such a rescue, an offered record from before it, or of 0.1, replaces nothing. Missing names still come back.

**Test.** `TestAnOfferReplacesNothingAfterARescueOfTheFirstRelease`.

**Cost.** Overwrites and deletions that such a rescue lost stay lost, as 0.1 said that they would.
