Packages: page. Release: 0.6. Status: current.

# Work that stopped did not say how far it had got

**Found by** a model tester of the page.

**How it showed.** "This was not finished", with 100 of 152 files gone. Stop just closed the uploads.

**Cause.** The page dropped the count.

**Fix.** Both say how many files are known to be done, and of how many.

**Test.** `TestAChangeAsksBeforeItJoinsFoldersAndSaysHowFarItGot`, `TestADroppedFolderNamesWhatItLacksAndStopsWhenTold`.

**Cost.** None.
