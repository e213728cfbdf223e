Packages: object, index. Release: 0.4. Status: current.

# A guest's invisible records stopped all the owner's writes

**Found by** a model reviewer of the gateway, in simulation.

**How it showed.** A guest's altered program filled the owner's bound on records with ones that do not open. The owner's PUTs to a private bucket then got 507, even after unsharing.
One key of 1,025 bytes also kept the bucket from being deleted.

**Cause.** Seats charge a bucket's records, and the uploads that they name, to its owner. Gateways counted objects that S3 cannot name.

**Fix.** Seats note how much of an owner's account guests have written, and give the owner that much more room, up to a quarter of the bound. The uploads that a guest names count against the guest. An object whose key is empty or too long does not open, so a guest's counts as a deletion.
Deleting the bucket frees the room 30 days later.

**Test.** `TestAGuestsRecordsDoNotLockTheOwnerOut`, in `internal/object`.

**Cost.** An owner's records can take 1.25 times the bound. Guests' records from before the upgrade earn no room.

**What failed.** Closing the last quarter of the bound to guests shut them out of a nearly full owner's buckets, which `TestAGuestsTombstonesStopOnlyTheGuest` refuses.
