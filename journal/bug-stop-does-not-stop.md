Packages: page. Release: 0.6. Status: current.

# Uploads began again after Stop

**Found** by a model tester of the clients and the page, who dropped 6,000 files and pressed Stop after a second.

**Cause.** The listing of a dropped folder belonged to no batch of uploads. It went on after Stop, and its next file began a new batch.

**Fix.** A batch takes its files from the listing, so Stop ends both. It also counts as unfinished while a listing goes on, so the page cannot say "stored" too early.

**Cost.** None.

**Test.** `TestADroppedFolderNamesWhatItLacksAndStopsWhenTold`, in a real browser.
