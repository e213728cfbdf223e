# "Add a folder" leaves out files whose names are not in UTF-8

**Open.** The page now says that it can happen, which is no fix.

**Found** by a model tester of the clients and the page. Of a folder's four files, two with Latin-1 in their paths were not stored, and the page said "2 files stored".

**Cause.** Chromium's chooser leaves them out of the list that it gives the page. It raises no error, and gives no entries for the folder.

**Tried.** `webkitEntries` of the chooser is empty. A handle on the folder does show such entries, without names. But only Chromium has `showDirectoryPicker`, by which a button could get one, and that was not built.

**For now** the page says how many files the browser has found, and that a drop would tell of those it cannot read. No test marks the bug.
