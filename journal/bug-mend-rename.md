Packages: index. Release: 0.4. Status: current.

# A power cut between two renames discarded a mended index

**Found by** a model tester of power cuts, by reading. It was not seen on a real disk.

**Cause.** Mending renamed the damaged file away, and then the new one into its place. Between the two there was no index file, and the next start began an empty one.

**Fix.** The damaged file gets a second name by a hard link, and one rename replaces it.

**Cost.** A file system without hard links keeps no copy of the damaged file, and the log says so. Nothing else was tried.

**Test.** `TestThereIsAnIndexFileAtEveryStepOfMending` makes the last step fail. Without the fix no file is left.
