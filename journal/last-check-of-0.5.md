# The last outside check of 0.5

**The problem.** [The last check](outside-check-of-shared-rounds.md) ran on crowded cores, and knew no versions, locks, spread objects, lending or upgrades by vote.
[The checker](../check/README.md) now has scenes for those. A model that had written none of the product wrote and ran them.
