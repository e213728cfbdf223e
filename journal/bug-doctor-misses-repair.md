Packages: status. Release: 0.4. Status: current.

# `status` and `doctor` were silent about some blocks that lack a copy

**Fixed.** **Found by** a model developer, by reading.

| State | Before | Now |
|---|---|---|
| Fewer than three homes have a laptop that works, and none is retiring or full | `doctor` exited with 0 | Trouble, under "Space" |
| Blocks are only on removed laptops, or a laptop is caught lying | `doctor` exited with 0 | Trouble, under "Repair" |
| Blocks are only on removed laptops, and others are being copied | Only the copying was named | Both are |
| A block is damaged | The line began "Nothing to repair", and any trouble became a notice | "No copying is under way", and trouble stays |

**Tests.** "two homes are left" in `TestSpaceSaysWhyWritesStop`, `TestTheDoctorReportsRepairThatNeedsAPerson`, "and others are copied" in `TestNothingToRepairNeedsEveryCopyAccountedFor`,
and `TestADamagedBlockIsNotNothingToRepairAndHidesNoTrouble`.
