Packages: object. Release: 0.6. Status: current.

# An undo blamed a writer that was not there, and its rerun put later tags back

**Found** by a model tester who checked a record of clients' requests, and by one of versions and undo.

**How it showed.** Objects were retagged and then overwritten. The undo exited with 1. Its rerun gave the versions the tags that it was to take back, and exited with 0.

**Cause.** A version's own record is written when it is displaced, with the tags that it has by then. The undo took that for its earlier state, while the head said otherwise.

**Fix.** An undo [compares the whole key](bug-undo-misses-cut-off-deletes.md). The head of that time comes first.

**Cost.** None of its own.

**Test.** `TestAnUndoKeepsNoTagsThatAVersionGotBeforeItWasFiled`.
