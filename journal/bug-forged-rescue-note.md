Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# Two lying homes can make a rescue necessary

**Now.** `TestAForgedNoteStopsNothingAfterANight` passes. The rest of this entry is from before that.

**Then open.** It is the price of fixing [second-rescue-fork](bug-second-rescue-fork.md). Found by the model that fixed that, in simulation.

**How it shows.** The roster notes a rescue that never was. Once every seat doubts at one time, as after a night with all asleep, the partition answers 503 until members rescue it.

**Cause.** A note is the word of two homes, with no proof. A seat in doubt cannot tell it from that of a true rescue whose holders are gone, and an outage is better than old answers.

**Limits.** A note stops no seat that is sure, and those vouch for the rest. Notes count up to 223, so they stop no partition whose rescue has a higher number.

**Tests.** `TestAForgedNoteStopsNothingAfterANight` was the expected failure. `TestARescueEndsTheOutageThatAForgedNoteCauses` shows the way out.

**Rejected.** To stop sure seats too would let two homes halt every partition at once. To heed a note only while a host shows the signed rescue brings the fork back whenever its last holder sleeps.
Notes would have to carry the members' signatures, for each of 1,024 partitions.
