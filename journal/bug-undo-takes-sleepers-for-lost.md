Packages: object. Release: 0.6. Status: current.

# An undo and a restore took contents on sleeping laptops for lost

**Fixed. Found** by a model tester of the operator's tools, in two forms.

- Three homes each added a larger laptop, and shut the old one before its blocks had moved. `undo` wrote an older version over all ten objects, and said that the right one could not be read.
- Three laptops of five went silent, and larger ones were added. `rescue restore`, without `--anyway`, left one object out, gave another its older contents, and exited with 0.

**Cause.** Each guessed which laptops should have a block, and took the denial of the others for proof. The undo counted only the present holders. The restore cut its list of former holders to three, and that list begins with the present ones.

**Fix.** Neither guesses. A block is lost once every laptop has denied it, but for those that are judged lost (the undo) or revoked or given up with `--anyway` (the restore). `status` already had that rule. An undo names the objects that it puts back although their holders lack them, and exits with 1.

**What failed.** At first it exited with 0 then. A second model tester showed a version that was truly lost being made current with that status. A third showed the same with one holder asleep, so two denials now suffice for the warning.

**Cost.** While any laptop sleeps, an undo puts back a version that is truly lost, and does not go on to an earlier one. The object is then unreadable until its owner undoes it to an earlier time. A restore waits for every silent laptop if some block is not found, so it needs `--anyway` more often.

**Tests.** `TestAnUndoTakesNoBlockForLostWhileAFormerHolderSleeps` and `TestARestoreWaitsForASilentFormerHolder` fail without the fix. `TestAVersionThatMayBeOnASleeperIsPutBackAndNamed` covers the report.
