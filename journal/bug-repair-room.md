Packages: repair. Release: 0.4. Status: open.

# Altered programs can take the room that is kept for repair

**Tried three times: narrowed, and [still open](../docs/known-issues.md#repair-room).** **Found by** the project's own review of quotas.

**Cause.** No block shows whether it is new or being repaired, so a member's laptop could offer new blocks as repair.

**Fix, in part.** A block must [pass as a write](quota-reserve-and-total.md) at the first host that its member does not keep. That entry has the options that lost.

**What failed.** As first made, the guard refused honest [last copies](bug-last-copy-refused.md) and the repair of a [replaced backup](bug-rewrite-stops-repair.md).

**What is left.** Two members together can still take that room, or fill disks with records. So can one alone for a month after a loss.

**A second attempt.** Copies from any laptop, and not only the writer's own, were made to need a witness in another home unless a laptop had lately been lost. The tests of the reserve passed, the expected failure among them.
But the second member's laptop is such a witness as soon as it keeps the block, and the test now has it do so. It could also open the room by signing a verdict on itself. The change was dropped.

**A third attempt.** While no laptop was lost or retiring, a host refused every copy once it was 5% of its disk past the point where writes stop. The expected failure then passed, and so did the models of full cooperatives.
It failed in two ways, and was dropped:

- It refused honest copies. "it is the one to send" in `TestAKeepersBlocksAreRepairedFromTheirOwnLaptopOnFullDisks` lost its twelfth block of twenty.
- One of the two members had their own laptop declare its disk sick, which is a loss like any other. A full host with room for 300 blocks then took 100 of 100.

**Why a host cannot tell.** A write is acknowledged by two homes. So a block that only two members' laptops hold, signed by one of them, is exactly what an honest write leaves while the rest sleep.
A host that refuses it denies honest blocks their third copy, and one that takes it takes the others too. What remains is the bound on each member's copies, and expulsion.

The index cannot tell it either. Seats know when a record was written, but the two can store records beforehand and the blocks later. A share of that room for each member would refuse honest repair, since one backup can be most of a volume.

**Tests.** `TestNewBlocksPassedOffAsRepairLeaveRoomForIt` for the guard. `TestAMemberWhoTakesTheRoomForRepairIsNamed` plays the two members.

**For now** the bound stays, and `status` names a member whose copies have taken over 2% of a disk from that room, and more than all others'. Third copies for which two holders had room are not counted.
