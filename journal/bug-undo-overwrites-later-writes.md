Packages: object. Release: 0.6. Status: current.

# An undo overwrote writes that came after its plan

**Found** by a model tester of versions and undo, and by a model reviewer of the design.

**How it showed.** A lid closed during an undo, and another device stored 150 objects. When the lid opened, the undo put the old contents over all of them, and exited with 0.

**Cause.** The undo checked its plan against a page of history, and wrote later with no condition. Its closing check then saw just what it had wanted.

**Fix.** Each write is a compare-and-swap. Without versioning it demands the stamp that was read, and that versioning is still off. So does the mending of a record that does not open.
With versioning it demands that no version has been made, and that the current one and the one being changed are as they were read.

**Cost.** A conditional write shares its rounds only when many are under way. On a busy machine, 6,000 empty objects came back in 18 s, against 12 s (one run each). A record that does not open takes two writes, and reads as absent between them. No format changes.

**Test.** `TestAnUndoSparesAWriteThatComesAfterItsPageWasRead` and `TestAnUndoCoversNoVersionThatIsMadeWhileItRuns`.

**Not chosen.** A swap on a head's stamp would be refused by the undo's own housekeeping, which rewrites a head in order to file its changes.
