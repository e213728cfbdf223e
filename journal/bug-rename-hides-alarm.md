Packages: object. Release: 0.6. Status: current.

# A renaming was reported as a large deletion

**Found by** a model tester of the page.

**How it showed.** Space said that half of a bucket had been deleted. So did other devices after the renaming was undone.

**Cause.** A renaming is a copy and a deletion.

**Fix.** Its writes say that they are a renaming's. A thief can say that too, so it only prompts a search of the history for a later name with the same blocks. The object's life goes on there, and counts against whoever ends it. The alarm shows on every screen. Another device's undo that really removes many files is still reported, as it must be.

**Test.** `TestARenamingIsOneChangeToUndoAndRaisesNoAlarm`, `TestARenamingHidesNoMassChange`.

**Cost.** For 14 days after a large renaming, each check reads that bucket's whole history. If that takes too long, the alarm stands.
