Packages: index, repair. Release: 0.7. Status: current.

# Tests that were changed with readers' proofs and removed laptops

| Test | Change, and why |
|---|---|
| `TestOldDisksUndoNoWriteThatAReadingGuestHasSeen` | No longer expected to fail. Its bucket has 100 more objects, and it has four more cases. |
| The guard "a lost grant counts" | It removes the same rule, in its new words. Its test is unchanged. |
| `TestDamageToALogCostsOnlyItsPartitionAndIsNeverTakenForAbsence` | One more kind of damage. |
| All that put an image back | `indextest` copies the bodies too, and an empty disk has none. |
| Those of `internal/repair/relief_test.go` | Their stand-in for the index has two more methods. Both say yes unless a test sets them. |
