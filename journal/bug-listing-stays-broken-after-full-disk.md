Packages: scratch. Release: 0.6. Status: current.

# A guest's listings kept failing once its disk had been full

**Found** by a model tester of overload.

**Cause.** A listing's temporary file had a range's new stamps written over the old ones. A write that failed half way left neither.

**Fix.** The two take turns in two areas, so the old ones outlast a failure. A range that fails to split forgets what it had given its children.

**Cost.** The file can be twice as large.

**Test.** `TestAPieceOutlastsAReplacementThatFails`. The failed split has none.
