Packages: roster. Release: 0.6. Status: current.

# Among few homes, only the first of two overlapping decisions became final

**Fixed.** **Found by** a model tester of upgrades and the roster, on real processes.

**How it showed.** Each of three keepers vouched for one newcomer and then for another. The second stayed "new", and could not vote.

**Cause.** Each vote brings a vote to settle on top of the present settlement. The first admission replaced that, and so voided the rest.

**Fix.** A member's device signs it again, for the first open motion whose voters could settle it, if this device voted for that. It goes by the roster alone, so it also works after a restart. 0.5 counts such a vote like any other.

**Test.** `TestOverlappingDecisionsAllBecomeFinalAmongFewHomes`.

**Cost.** The second decision waits until the voters' devices have run again, with 0.6 or later. `keyroute settle` still does it by hand.
