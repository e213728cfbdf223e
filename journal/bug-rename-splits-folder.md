Packages: files. Release: 0.6. Status: current.

# A renaming merged folders unasked, or stopped halfway

**Found by** a model tester of the page.

**How it showed.** A folder was renamed to another that had one clashing name. It stopped with 120 of 301 files moved.

**Cause.** The plan did not look at the new name.

**Fix.** The plan lists it. It refuses a clash, and the page asks before it joins two folders. A clash that arises later still stops the renaming, which says how far it got.

**Test.** `TestARenamingOntoAnotherFolderIsRefusedOrShownBeforeAnythingMoves`, `TestAChangeAsksBeforeItJoinsFoldersAndSaysHowFarItGot`.

**Cost.** One more listing.
