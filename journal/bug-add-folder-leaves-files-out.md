Packages: page, files. Release: 0.6. Status: current.

# "Add a folder" left out links, and files whose names are not in UTF-8

**Fixed.**

**Found** by a model tester of the clients and the page. Of a folder's four files, two with Latin-1 in their paths were not stored, and the page said "2 files stored".

**Cause.** Chromium's chooser leaves them out of the list that it gives the page. It raises no error, and gives no entries for the folder.

**Tried.** `webkitEntries` of the chooser is empty.

A drop shows such entries without their names, so for a time a folder could be added only by a drop. A handle on the folder shows them too, but [hides others](bug-add-folder-drops-ordinary-names.md).

**Links.** A second model tester found that Chromium passes over symbolic links. Neither a drop's entries nor a handle shows them.

**Fix.** The node reads the folder, as it runs on the same computer. It names each link, each name that is not in UTF-8, and whatever else it cannot store. The page keeps the queue, so clashes and outages are dealt with as for any file.
A browser tells only a dropped folder's name. So a drop opens the chooser that backups use. The node looks for that name for a second, four levels deep in the home folder, and offers it if there is just one.

The chooser opens at the home folder, so one key would have added all of that, with the member's keys, to a bucket that may be shared. The node refuses the home folder, and names its own directory as not stored.

**Cost.** A dropped folder takes one more click, or a search by hand. A phone cannot add a folder. Nor can a browser that reaches the page through a tunnel, as the chooser shows the node's disk. A node under another account adds only what that account may read.

**Tests.** `TestALinkInADroppedFolderIsStoredOrNamed`, `TestAnAddedFolderNamesEachThingThatItLacks`, `TestNeitherTheNodesKeysNorTheWholeHomeAreAdded`. No driver can drop a folder on Firefox, so that is untested.
