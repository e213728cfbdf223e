# A write that changes volume leaves a block behind

**Open. Found** by a model tester of the fix of [`two-sleeping-holders`](bug-two-sleeping-holders.md), which makes it more common.
When two holders paused for 0.65 s under small PUTs, 35 objects had about 50 blocks. Before that fix they had 35, as the writer waited 2 s or more.

**Cause.** The holder that still answers has stored the block when the writer moves on, and has it copied like any other. Collection goes by upload, and a record names that upload.

**Fix.** None was tried. The object would have to begin again under a new ID, as a copy does. The bug costs disk and quota for the blocks that were under way, and loses nothing.

**Test.** `TestASmallObjectThatChangesVolumeLeavesNoBlockBehind` is expected to fail.
