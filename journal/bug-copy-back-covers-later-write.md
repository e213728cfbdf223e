Packages: object. Release: 0.6. Status: current.

# `lacking --copy` put an old version over a later plain write

**Fixed.** Found by a model tester of the operator's tools, on real processes.

**How it showed.** Only the lost laptops knew of versioning. After the restore the member wrote a key, switched versioning on, and added and removed a marker. The copy then made a version from before the loss current.

**Cause.** A plain write has the lowest id, so the copy must put it on top again. It did that only if the key had no head.

**Fix.** It does so whenever a plain write or deletion still decides what the key gives. The key's last plain write, from the history, says which came first.
If a later version covers the plain write at that time, the found ones still go between the two.

**Test.** `TestACopyCoversNoLaterPlainWriteThatAHeadHolds`.
