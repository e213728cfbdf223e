Packages: object. Release: 0.6. Status: current.

# An undo made an object readable that was deleted both then and now

**Found** by a model tester of versions and undo.

**How it showed.** A version and its marker were deleted by id, which left an older marker current. The undo brought back the version alone, and blamed another writer.

**Cause.** Any marker passed for the wanted one.

**Fix.** An undo [compares the whole key](bug-undo-misses-cut-off-deletes.md). Markers are versions with ids like any other. The newest goes back first, so an interrupted undo uncovers nothing.

**Cost.** None of its own.

**Test.** `TestAnUndoBringsBackAMarkerThoughAnotherIsCurrent`.
