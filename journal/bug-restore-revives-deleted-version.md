Packages: object. Release: 0.6. Status: current.

# A restore made a version current that had been deleted by its id

**Found** by a model tester of backups and restores.

**How it showed.** The contents of version 3 were lost. The restore fell back on version 2, which every laptop knew to be deleted.

**Cause.** It fell back on an earlier head, which knows nothing of later deletions.

**Fix.** It keeps the newest head, and gives that the newest version which is whole and which the key's records show to have lasted.
It also writes a deleted head that still carries deletions, and a further run notices a changed lock.

**Cost.** One more walk through the found records, if some key needs it.

**Test.** `TestARestoreFallsBackOnNoVersionThatWasDeleted`.
