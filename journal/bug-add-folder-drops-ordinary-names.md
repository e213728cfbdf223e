Packages: page. Release: 0.6. Status: replaced by [folders that the node reads](bug-add-folder-leaves-files-out.md).

# "Add a folder" left out files with such names as "Why?.pdf"

**Found by** a model tester of the clients, also with Chromium's real chooser. Of 9 files, 1 was stored, and the page reported no failure.

**Cause.** The fix of [add-folder-leaves-files-out](bug-add-folder-leaves-files-out.md) took a handle on the folder. Chromium lists no entry there for a name that it thinks unsafe: one with a colon or a question mark, a final dot, or the ending `.url`, among others.

**Fix.** The page uses neither of the browser's choosers of a folder, as each leaves files out and gives no sign. The button says to drop the folder, which shows the page all those entries.

**Test.** `TestADroppedFolderNamesWhatItLacksAndStopsWhenTold`.

**Cost.** A folder cannot be added with the keyboard alone. Its files can.
