Packages: object. Release: 0.6. Status: current.

# An undo left deleted the versions whose deletion was cut off

**Found** by a model tester of versions and undo.

**How it showed.** A device lost power while it deleted versions by id, or a guest was unshared at that point. The undo said "Nothing to undo", and 192 of 204 versions stayed gone.

**Cause.** A deletion takes effect in the key's head, and reaches the version's own record later. The undo judged each record alone, and neither seemed to have changed.

**Fix.** A changed record now only nominates its key. The undo works out each of that key's versions as a client would have read it then: by the head first, and the own record second.
It compares those with what a client's reads give now. The closing check does the same.

**Cost.** Each of the three passes takes two more rounds for a changed key, and two for each of its versions that may have changed. The changed keys' names are held in memory. No format changes.

**Test.** `TestAnUndoTakesBackDeletionsThatWereCutOff`. `TestAnUndoGivesWhatClientsSawThen` undoes random histories, and judges by clients' reads alone.

**What failed.** At first `history` and the page went on dating a deletion by its tombstone. That is later than the head, so an undo to the time shown no longer took it back.
They now show the head's time and author, even before there is a tombstone. For that they read a history with versions twice: `TestTheTimeThatIsShownForADeletionByIDTakesItBack`.

**Not done.** "Large changes" samples single records, and so still goes by the tombstones.
