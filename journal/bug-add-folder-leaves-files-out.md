# "Add a folder" leaves out files whose names are not in UTF-8

**Fixed for names. Open for symbolic links.**

**Found** by a model tester of the clients and the page. Of a folder's four files, two with Latin-1 in their paths were not stored, and the page said "2 files stored".

**Cause.** Chromium's chooser leaves them out of the list that it gives the page. It raises no error, and gives no entries for the folder.

**Tried.** `webkitEntries` of the chooser is empty.

**Fix.** In Chromium the button takes a handle on the folder, which shows such entries without their names. The page reports them, as it does for a drop. Other browsers have only the older chooser, and are untested.

**Links.** A second model tester found that Chromium passes over symbolic links. Neither a drop's entries nor a handle shows them. The page says that this can happen, which is no fix.

**Cost.** Chromium refuses a handle on some folders, such as the home folder. Those must be dropped.

**Tests.** `TestADroppedFolderNamesWhatItLacksAndStopsWhenTold`. `TestALinkInADroppedFolderIsStoredOrNamed` is the expected failure.
