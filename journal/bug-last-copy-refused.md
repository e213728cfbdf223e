Packages: repair. Release: 0.4. Status: current.

# Repair refused the last copy of a keeper's blocks

**Found by** a model tester of the core, and again by a model tester of the operator's tools. A keeper's backup was acknowledged on her own laptop and one other, which was then lost.
Half of its blocks stayed at one copy, with the disks 70% full. The same happened to older blocks while their other holder slept. Release 0.3 repaired both.

**Cause.** The [guard of repair's room](quota-reserve-and-total.md) doubts a copy from its writer's own laptop once a host is past the point where writes stop. It lifted the doubt only after two losses,
as it took blocks without a third copy to be few. A night's backup is all such blocks, and after one loss hosts are past that point by design.

**Fix.** One loss in another home lifts the doubt.

**Cost.** For a month after a loss, one member's altered program can take repair's room, up to the bound on that member's copies. That is the lesser harm: it takes malice, and this took none. Keeping receipts with blocks would close both, and was not tried.

**Test.** `TestAKeepersBlocksAreRepairedFromTheirOwnLaptopOnFullDisks`, "with the only other copies of a night's backup", which fails without the fix. Both testers' scripts pass with it.
