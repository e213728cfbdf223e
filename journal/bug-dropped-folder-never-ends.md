Packages: page. Release: 0.6. Status: replaced by [folders that the node reads](bug-add-folder-leaves-files-out.md).

# A dropped folder was stored again and again

**Found** by a model tester of the clients and the page, with a folder that held another whose name was in Latin-1.

**Cause.** Chromium lists such an entry with an empty name, and with the path of the folder around it. The page so listed that folder for ever.

**Fix.** An entry without a name counts among those that could not be read, and the page says in which folder it is.

**Cost.** None.

**Test.** `TestADroppedFolderNamesWhatItLacksAndStopsWhenTold`, in a real browser.
