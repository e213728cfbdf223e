Packages: index. Release: 0.4. Status: current.

# A partition never ended its epoch

**Found by** a model developer, in the full-size `night` scene. One partition refused for six minutes with every laptop awake.

**Cause.** Its seats had accepted two different choices, one of them stale. The proposer kept inheriting the stale one, and the voters kept refusing it.

**Fix.** A proposer considers every quorum among the promises. [The account](index-bound-seats.md) has what else was tried, and the cost.

**Test.** `TestAChangeEndsWhateverEarlierBallotsHaveLeft`.
