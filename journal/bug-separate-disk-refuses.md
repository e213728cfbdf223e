Packages: host. Release: 0.6. Status: current.

# Blocks on a second disk counted against the system disk

**Found by** a model tester of the blocks, on real processes.

**How it showed.** With `blocks/` on a large disk that was 5% full, every PUT got 507. It took a system disk whose free room was under a 200th of the blocks.

**Cause.** The index's headroom is a share of what the host could have on its disk. The blocks were added to that even when they lay on another.

**Fix.** They are left out then.

**Test.** `TestBlocksOnAnotherDiskTakeNoRoomFromTheIndex`.

**Cost.** None.
