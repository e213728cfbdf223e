Packages: block, s3. Release: 0.6. Status: open.

# A copy that only one holder could clone was stored six times

**Found by** a model tester of the blocks, on real processes.

**How it showed.** Two of an object's three holders had full disks. A minute after a copy to another bucket, the disks held that copy six times, in two volumes.

**Cause.** The one holder kept its clones, and the gateway wrote the same blocks to another volume under the same upload. The record named that upload, so the stray blocks were never garbage, and repair made three of each.

**Fix.** If a clone may have been left on one holder, its upload begins again under a new ID. Blocks that have failed are then carried through the gateway. After three tries, all are.

**What was rejected.** Telling the holder to take the clone back. That call can be lost too, and no device can delete a block today.

**Test.** `TestACopyNamesNoUploadThatHasStrayBlocks`.

**Cost.** Each try leaves its blocks as garbage for 2 to 4 days, like a failed upload.

**What failed.** At first any upload began again. A model tester of this fix then got 507 for a copy of 0.47 quotas with one rotten block, as the first try's clones still counted. So only one of up to 16 tried blocks does (`TestALongCopyIsNotStoredAgainForOneStrayBlock`).

**A later fault.** A block that one holder may have cloned is sent to the same volume, where other hosts stand in. The clone is then one of its copies (`TestAFaultLateInACopyLeavesNoStrayBlock`, `TestAHalfClonedBlockIsCompletedInItsOwnVolume`).

**Not covered.** Stand-ins refuse a new block if they know that two of its holders are full. It then goes to another volume, and leaves a stray. Strays stay until their object is deleted.
