Packages: object. Release: 0.4. Status: current.

# The parts in a deleted bucket keep their quota if the node stops

**Fixed.** **Found by** a model tester, as what the fix for [ghost-uploads](bug-ghost-uploads.md) left.

**How it shows.** A bucket with an unfinished upload is deleted, and the parts' tombstones are not written. Ten generations later the seats still tell a collector to keep the blocks, though the request was repeated. With the tombstones they are garbage by then.

**Cause.** The deletion ends the parts by raising the floor. Seats keep such records, and so their blocks, for 30 generations. Only the deleting device knows which tombstones are due, and only in memory.
The sweep that finds the parts of a completed or aborted upload goes by listings, which leave out all that is below the floor.

**Test.** `TestTheBlocksOfADeletedBucketsPartsAreFreedThoughItsDeviceStopped` shows it, on the real index under a virtual clock. `TestTheBlocksOfADeletedBucketsPartsAreFreed` is the same without the fault.

**The fix.** A part now says in the clear that it need not be kept, and an object that says so does not open. That makes the last way below safe: seats drop such records as soon as they store the floor.
The device still writes the tombstones, for the parts of earlier releases. If it stops before it has raised the floor, its request has failed, and a repeat raises it.

| Way | Why not |
|---|---|
| Write the tombstones before the verdict | A deletion that is then refused would have ended the uploads. |
| Write them when DeleteBucket is repeated | Nobody need repeat it, so that only narrows the bug. |
| Let seats ignore the blocks of records below a floor | That would close it, but changes what is collected. Some objects [outlast a floor](bug-rescue-remade-bucket.md), and a mistake would destroy them. |
