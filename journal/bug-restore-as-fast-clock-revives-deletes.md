Packages: object. Release: 0.6. Status: current.

# With a fast clock, a second `restore --as` undid deletions

**Fixed.** Found by a model tester of the operator's tools, on real processes.

**How it showed.** The device's clock was five minutes fast. A client deleted an object in the copy, and a further run brought it back.

**Cause.** The copy's start was noted by the device's clock, and compared with the seats' times.

**Fix.** The start is an epoch. If the new bucket's name has been used before, the first run ends its partition's epoch, so that stamps tell earlier deletions from later ones.
That costs one change of seats. In a copy that 0.5 began, every deletion now counts as a client's, and is named.

**Test.** `TestAFurtherRunRevivesNoDeletionWhateverTheClocksSay`.
