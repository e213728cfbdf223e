Packages: object. Release: 0.4. Status: current.

# A bucket's snapshots stopped after a mass deletion, or by one seat's number

**Found by** a model reviewer of the gateway, in simulation.

**How it showed.** After 3,900 of 4,000 keys were deleted while the snapshot lagged, it never caught up, and every gateway read every record. A seat that showed a head numbered 2^64-2 had the same effect for good. No listing was wrong.

**Cause.** The old packs alone exceeded twice the remaining records, so seats refused every new one. The next snapshot's number followed the highest at any seat, and then wrapped.

**Fix.** A seat that has no room for a pack drops that owner's snapshots which are too far behind to list from, so they are made afresh. A minority's number counts only up to 2^20 above what a majority has reached.
Any snapshot replaces one numbered 2^62 or more, which mends a bucket that was hit.

**Tests.** `TestASnapshotThatMissedAMassDeletionCatchesUp`, `TestOneSeatCannotEndABucketsSnapshots` and `TestASnapshotWithTheLastNumberIsReplaced`, in `internal/object`. Each fails without the fix.
