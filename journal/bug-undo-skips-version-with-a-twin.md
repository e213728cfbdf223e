Packages: object. Release: 0.6. Status: current.

# A version did not return if a copy of it was current

**Found** by a model tester of versions and undo, and by one who checked a record of clients' requests.

**How it showed.** The undo said "Nothing to undo", and the version's id still gave 404.

**Cause.** Equal blocks passed for the same version.

**Fix.** An undo [compares the whole key](bug-undo-misses-cut-off-deletes.md). It looks for each version under its id.

**Cost.** None of its own.

**Test.** `TestAnUndoBringsBackAVersionThoughALaterCopyIsCurrent`.
