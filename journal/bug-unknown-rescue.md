Packages: index, roster. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# A rescue that knew nothing of an earlier one let old versions replace later writes

**Now.** Its expected failure was removed in 602618a6 (Delete rescue, with its fence, leases and hand-ins). The rest of this entry is from before that.

**Fixed** at any size, if any laptop or member's device that was on during or after the first rescue is in touch before the second. **Then open** otherwise, within the limits below. Found by a model tester of the core, on real processes.

**How it showed.** Three homes were rescued once. Later all their laptops were away, were replaced and revoked, and the members rescued again and wrote. The old laptops returned. A few epochs later the old version was back, for good.
The same happens in simulation if the only old laptop that answers had slept through the first rescue.

**Cause.** A rescue leaps from the last epoch that any host knows. With no trace of the first, the second reused its range of epochs, so the lost branch had the higher versions.

**First fix.** A rescue's number is at least twice the count of laptops that have ever joined or left, and four more if no host knows any epoch.
A version has room for 255 rescues, so that had to stop at 64 changes, which every large cooperative has behind it. It also fell short after an emptied disk, or after several forgotten rescues with no change of laptops.

**Second fix.** Once most homes hold a rescue, its laptops note its number in the roster, which every node keeps and which outlives laptops. That is at the start of the 98 s for which it waits.
The next rescue takes a higher number. Signers and hosts refuse a plan that does not. The returning records are then of an earlier rescue, and are treated as any lost seat's.
Laptops also note an earlier release's rescues after their upgrade. The first fix stays for those that never upgrade, as with `rescue --without-removed`.

**Tests.** `TestARescueOutranksAnUnknownOneAfterManyChangesOfLaptops`, which has a guard, and `TestARescueOutranksThoseThatAnEmptiedDiskHasForgotten` lost the write in 10 runs of 10 without the notes.
See also `TestAPlanIsRefusedIfTheRosterHasARescueOfItsNumber`, `TestForgedNotesLeaveRoomForRescues` and `TestARescueCountsOnTheWordOfTwoHomesAndOutlivesTheirLaptops`.
`TestRescueAfterAHomeIsLostInAPowerCut` finds the note on a member's device, on real processes. There the case of the emptied disk lost the write before the second fix and kept it afterwards, in one run each.
`TestARescueThatKnowsNoEpochOutranksAnEarlierOne` and `TestARescueFromALaptopThatMissedAnEarlierOneOutranksIt` erase the notes, and so test the first fix.

**Cost.** A new kind of statement, of up to 5 KB for each laptop. Of a partition's 255 numbers, the first fix may use up 132. Two lying homes can use up 223, and notes then protect no later rescue.

**Then still open.** If no node that has the note is in touch, only the first fix orders the two rescues, within its limits. `TestARescueOutranksOneThatNoNodeHasHeardOf` was the expected failure.
The two rescues then share no signer's device, laptop or message, so only a clock or the changes to the roster could order them, and 255 numbers hold neither.
To close that, versions would have to be wider.

**Rejected.** To refuse the other branch's records would lose all that only those laptops had. To have the signers note a plan before they hand it out would leave a gap in the numbers after each failed attempt, and hosts that had taken that attempt would refuse the next.
