Packages: index, object. Release: 0.6. Status: current.

# With a full index, a repeated delete by ID got 507

**Found** by a model tester of the core. A member filled their room in the index, deleted most versions by ID, and ran that clean-up again. Batches that named versions which were gone got 507.

**Cause.** Since [failed-put-outlives-null-delete](bug-failed-put-outlives-null-delete.md), such a delete writes a tombstone. Seats have only a small allowance for tombstones that delete nothing.

**Fix.** A tombstone that replaces a real deletion of versions has the same room as that deletion, which covers the first repeat.
If a delete that finds no version is still refused, its gateway ends the epoch and looks again. That shuts a failed write out as the tombstone would. With neither, the older bug came back in the last test below.

**Cost.** Each such refusal costs the partition a change of epoch, which deletes at the same time share. They first wait 2 s.
Without that wait, the changes starved a batch's own deletes on real processes, and it got 503 after 36 s.
Below level 3 [no epoch is ended](bug-races-stop-bucket.md), so the answer can still be 507 there.

**Tests.** `TestDeletionsOfVersionsCanBeRepeatedWhenThePastIsFull`, `TestADeleteOfAnAbsentVersionNeedsNoRoom`, `TestDeletesThatFindNoRoomLeaveEpochsLongEnoughForOtherWrites` and `TestADeleteThatFindsNoRoomStillShutsAFailedPutOut`.
