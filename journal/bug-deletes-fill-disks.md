Packages: s3, index. Release: 0.6. Status: current.

# Deletes of absent keys filled small disks

It was found [while undo was tested](undo-tested.md).

**How it showed.** 22,000 deletes of absent keys filled disks of 100 MB.

**Cause.** Each leaves a tombstone, or a failed write could appear after it. Such tombstones have since been bounded: among three disks of 100 MB, 3,241 were taken, and each index file had 7 MB.
But the bound went by the average laptop, and a small seat must copy all that a majority of large ones take.

**Fix.** For deletions of nothing, the bound goes by the partition's smallest seat. A delete of a real object is not held to that.
A batch no longer stops at a key that gets 507, so its real objects are deleted before it reports that error.

**Cost.** Beside a small seat, a delete of an absent key gets 507 sooner: beside one of 100 MB, after some hundreds a day.
The first fix stopped them altogether once plain overwrites had kept four times the small bound. A model tester of the fix found that, and they are now only slowed down.

**Test.** `TestDeletionsOfNothingFitTheSmallestSeat` and `TestABatchFreesRoomThoughSomeOfItsDeletesFindNone`.
