Packages: block. Release: 0.6. Status: open.

# A write that changes volume leaves a block behind

**Open. Found** by a model tester of the fix of [`two-sleeping-holders`](bug-two-sleeping-holders.md), which makes it more common.
When two holders paused for 0.65 s under small PUTs, 35 objects had about 50 blocks. Before that fix they had 35, as the writer waited 2 s or more.

**Cause.** The holder that still answers has stored the block when the writer moves on, and has it copied like any other. Collection goes by upload, and a record names that upload.

**Fix, in part.** A block whose holders fail it now stays in its volume, and other hosts stand in, as they do for slices. Repair hands those copies on later. Only the blocks after it go elsewhere.
At first that took a small PUT from under 1 s to 1.42 s, as the search for stand-ins waited for the two silent holders again. It is now told of them.

**What is left.** If no stand-in agrees within 0.7 s, the block still changes volume. [Collection by block](repair-by-risk.md#garbage-by-block) would end that, and was not built.

**Tests.** `TestABlockThatTwoHoldersFailLeavesNoCopyInAnotherVolume`. `TestASmallObjectThatChangesVolumeForWantOfStandInsLeavesNoBlockBehind` is expected to fail.
