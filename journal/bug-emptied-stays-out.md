Packages: index. Release: 0.4. Status: current.

# An emptied seat did not catch up while half of the homes slept

**Fixed.** Found by a model tester of the index's fixes, on real processes.

**How it showed.** Among four homes, one slept and another's index was emptied. That host still had no record after 90 s. If a third then went, the bucket refused with two homes awake.
In simulation the same happened among 5, 7 and 9 homes with three awake.

**Cause.** A host believes its first epoch of a partition only if most near homes answer its hearing, and its own does not count. Otherwise liars could make it their fourth holder.

**Fix.** If all the other ranked homes sleep, a host may start from a link that bears its own signature, and follow the links from there (`jury/trail.go`).
It then believes no more than it would with an old disk from the time of that vote, which the index must outlast anyway.

**Tests.** `TestAnEmptiedSeatCatchesUpThoughOnlyTwoOtherHomesAreAwake`. `TestAForgedTrailIsNotBelieved` has an emptied host too, and a guard.

**Limit.** A host that voted for none of the latest links is like a newcomer, and takes its first seat once most homes are up.

**Not taken.** The rule for gateways, that four homes have signed the links. Liars who once had a majority could then mislead any new host at night.
