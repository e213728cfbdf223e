# Two seats need a rescue if one is lost

**Found by** a model tester of the index's fixes, on real processes. **Open.**

**How it showed.** One of three homes slept while another's node restarted, so the next epoch had two seats. One of those died before the sleeper woke, and buckets refused until a rescue. Nothing was lost.

**Cause.** Only hosts that are awake can be seated, and a majority of two is both. Before [restarted nodes could go on](bug-one-home-stops-all.md), the same steps stopped the buckets at the restart.

**Not built.** To keep the sleeper as a seat without records does not help, as an empty disk counts only beside two others. To let one of two seats end the epoch would let both do so while they are cut off from each other.

**Test.** `TestTwoSeatsOutlastTheLossOfOne` is the expected failure.
