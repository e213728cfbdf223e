Packages: files. Release: 0.6. Status: current.

# A renaming deleted files whose copies had gone

**This fix has been replaced:** [the original's record now decides](bug-rename-revives-deleted-files.md).

**Found** by a model tester of the clients and the page. A lid closed while a folder was being renamed, which left some files under both names. On another device the member deleted the duplicates. The first device woke, and deleted the originals.

**Cause.** Each original was deleted on the strength of a copy that had been made earlier, and nothing looked at the copy again.

**Fix.** The delete's condition looks for the copy, once its stamp is reserved. That alone leaves a window, as no write can depend on two keys. So the copy is also looked for after every delete that may have been sent, even a failed one. If it has gone, the original is stored again.
That second look outlasts Stop and a sleep. If it cannot be made for five minutes, the renaming fails and names the file.

Each file has a note in `renamings/` until that look is made. After a crash, the next start finds the original in the history, and makes the look.

A guest can read no history. So in a shared bucket the note is written again just before the delete, with what it takes to read the original. Nothing tells a guest the order of the two deletes, so after a crash the file returns whenever both names are free: see [rename-revives-deleted-files](bug-rename-revives-deleted-files.md).

**Cost.** Two more reads of the index, and one small synced file, for each file; two such files in a shared bucket. A device whose own disk is full refuses to rename.

**Tests.** `TestARenamedFileStaysIfItsDuplicateIsDeletedMeanwhile`, `TestAFileThatACrashLeftUnderNeitherNameReturnsAtTheNextStart`, `TestAGuestsFileThatACrashLeftUnderNeitherNameReturns`.
