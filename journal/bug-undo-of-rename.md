Packages: object. Release: 0.6. Status: current.

# Undoing a renaming left both names

**Found by** a model tester of the page.

**How it showed.** Going back to before "40 files deleted" left the old folder and the new.

**Cause.** The copies were another row, which began earlier.

**Fix.** The history joins a renaming's copies and deletions in one row.

**Test.** `TestARenamingIsOneChangeToUndoAndRaisesNoAlarm`, `TestARemovedBucketComesBackWhole`.

**Cost.** None.
