Packages: block, repair. Release: 0.4. Status: current.

# After a member replaced a backup, repair of a lost home stopped short

**Found by** a model tester of the operator's tools. Among four homes, a member stored 80 MB, deleted it and stored 75 MB, and a home was lost. 30 to 39 of 150 live objects stayed in two homes. Release 0.3 repaired them.

**Cause.** A host forgives a member's deleted bytes only below the point where writes stop. That point is [held down during a repair](quota-reserve-and-total.md), so that writes do not overtake it.
The forgiveness followed it down, just when it was needed.

**Fix.** Copies go by the point as it will be after the repair. A volume that stays short is also [compared again](bug-status-no-repair.md) within minutes, and reported.

**Cost.** None known. Deleted blocks are still copied along with live ones until they are old enough to collect.

**Test.** `TestAReplacedBackupIsRepaired`. Its first version passed without the fix, because the new comparisons brought the blocks later. It also checks that none was refused, and fails 3 of 3 without the fix.
