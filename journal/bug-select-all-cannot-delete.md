Packages: files. Release: 0.6. Status: current.

# A large selection could not be deleted

**Found by** a model tester of sharing.

**How it showed.** With 16,000 photos selected, the page said "request body too large".

**Cause.** Requests were cut off at 1 MiB. Each key also took a listing of its own.

**Fix.** This request may have 256 MiB, and one listing serves up to a thousand keys.

**Test.** `TestAChangeAsksBeforeItJoinsFoldersAndSaysHowFarItGot`, `TestASelectionIsListedByThePage`.

**Cost.** None.
