Packages: object. Release: 0.4. Status: current.

# A guest could not upload one file with rclone, and `rmdir` dropped a full shared bucket

**Found** by a model tester of the clients. rclone makes a bucket before it writes a file, and got 403. `rclone rmdir` got 204, and the bucket left the guest's list.

**Cause.** CreateBucket refused every shared name without looking. DeleteBucket erased the catalog's entry with no check.

**Fix.** CreateBucket of a shared bucket that the member can read answers that it exists. DeleteBucket gets 403 while they can: see [forgotten-share](bug-forgotten-share.md).

**Test.** `TestAGuestWhoMakesASharedBucketIsToldThatItExists` and `TestAGuestsDevicesAgreeOnWhetherASharedBucketExists`.

**Cost.** None.
