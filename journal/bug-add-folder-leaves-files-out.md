# "Add a folder" leaves out files whose names are not in UTF-8

**Fixed for names. Open for symbolic links.**

**Found** by a model tester of the clients and the page. Of a folder's four files, two with Latin-1 in their paths were not stored, and the page said "2 files stored".

**Cause.** Chromium's chooser leaves them out of the list that it gives the page. It raises no error, and gives no entries for the folder.

**Tried.** `webkitEntries` of the chooser is empty.

**Fix.** A drop shows such entries without their names, and the page reports them. So a folder is added only by a drop. A handle on the folder shows them too, but [hides others](bug-add-folder-drops-ordinary-names.md).

**Links.** A second model tester found that Chromium passes over symbolic links. Neither a drop's entries nor a handle shows them. The page says that this can happen, which is no fix.

**Tests.** `TestADroppedFolderNamesWhatItLacksAndStopsWhenTold`. `TestALinkInADroppedFolderIsStoredOrNamed` is the expected failure.
