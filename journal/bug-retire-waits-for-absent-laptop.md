Packages: repair. Release: 0.6. Status: current.

# `retire` did not end while another laptop was off

**Found by** a model tester of the fix for [lost-objection-erases-blocks](bug-lost-objection-erases-blocks.md), which caused it.

**Cause.** The retiring laptop had the last copy of some garbage. It could not erase that without the absent laptop's consent, and the others declined it as garbage.

**Fix.** Other hosts take such blocks from a laptop that retires.

**Cost.** That garbage is copied once more.

**Test.** `TestARetiringHostDoesNotLeaveWithTheLastCopyThatASleeperMayNeed` now demands that the retirement ends.
