Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# A change of metadata after a rescue outranked the next sixteen writes

**Fixed.** Found by the model that fixed [rescue-remade-bucket](bug-rescue-remade-bucket.md), by reading, and shown in simulation.

**How it showed.** An object was written twice in one epoch, and a rescue lost the second write. The object was copied onto itself. The lost laptops returned, and the newer contents stayed lost.

**Cause.** A copy's version lies above its source by a distance that grows with the epochs between them. A rescue leaps 2^20 epochs, which made that distance 16 whole counters.
The test of [rescue-then-copy](bug-rescue-then-copy.md) had its two writes in different epochs.

**Fix.** A rescue counts as 2,048 epochs, which is a 32nd of a counter, and each further one as 64. A new version's tie-break lies in the upper half, so a copy that carries into the next counter still stays below it.

**Tests.** `TestAChangeOfMetadataAfterARescueYieldsToContentsOfTheSameEpoch` failed with the copy's label. See also `TestAmendmentsRiseWithTheirReservationsAndStayBelowTheNextWrite`.

**Cost.** A tie-break has 63 random bits. Against a lost write of release 0.3, whose tie-break may be low, a copy still wins about once in 2,000 such cases, by arithmetic.
If returning contents are over 2,048 epochs later than the epoch that the rescue started from, their metadata cannot be changed for its 30 generations.
