Packages: object. Release: 0.6. Status: current.

# A rescue's copy replaced a client's acknowledged write

**Found** by a model tester of backups and restores.

**How it showed.** A client stored keys in the new bucket while `rescue restore --as` filled it. Four of ten got their old contents back, and the command exited with 0. `rescue lacking --copy` had the same gap.

**Cause.** A key was looked at, waited for its turn, and was then copied with no condition.

**Fix.** The copy is a compare-and-swap on the record that was looked at. A version swaps on its own place among the others. If it would cover a later write without versioning, the same swap puts a copy of that on top.

**Cost.** A copy no longer reserves its stamp while its last blocks travel, which adds a round.

**Test.** `TestATransferReplacesNoWriteThatIsMadeWhileItRuns`. `TestARescueGivesWhatClientsSawBeforeTheLoss` rescues random histories.
