# Altered programs can take the room that is kept for repair

**Found by** the project's own review of quotas. **Narrowed, and open.**

**Cause.** No block shows whether it is new or being repaired, so a member's laptop could offer new blocks as repair.

**Fix, in part.** A block must [pass as a write](quota-reserve-and-total.md) at the first host that its member does not keep. That entry has the options that lost.

**What failed.** As first made, the guard refused honest [last copies](bug-last-copy-refused.md) and the repair of a [replaced backup](bug-rewrite-stops-repair.md).

**What is left.** Two members together can still take that room, or fill disks with records. So can one alone for a month after a loss.

**Tests.** `TestNewBlocksPassedOffAsRepairLeaveRoomForIt` for the guard. `TestTwoMembersTogetherLeaveRoomForRepair` is the expected failure.
