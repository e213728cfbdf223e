Packages: repair. Release: 0.6. Status: open.

# Half a block from a power cut holds a retirement up

**Open. Found** by a model tester of the fix of [`retire-leaves-unreadable-blocks`](bug-retire-leaves-unreadable-blocks.md), which causes it.

**Cause.** A new file is renamed before it is synced, so a power cut can leave half of it under its block's name. A live last copy that has been cut short, and whose catalogue is lost, looks the same.
So only the index can excuse the file, and it cannot while a host of its poll is silent.

**What was tried.** Syncing every file before it is renamed makes the test pass. It was left out: it adds a sync to every block, which for small ones undoes what their journal saves on a spinning disk.
Nor does it help with files that are torn already. The bug delays a retirement, and loses nothing.

**Test.** `TestAWriteThatAPowerCutToreHoldsNoRetirementUpWhileAHostIsUnheard` is expected to fail. It tears the file that the store is syncing.
