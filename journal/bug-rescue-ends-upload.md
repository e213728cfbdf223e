Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# An upload that a rescue brought back ends when the lost laptops return

**Now.** Its expected failure was removed in 602618a6 (Delete rescue, with its fence, leases and hand-ins). The rest of this entry is from before that.

**Then open.** **Found by** a model tester of the fixes to rescues.

**How it shows.** An upload is begun, and its bucket is deleted on laptops that a rescue then gives up. The bucket and the upload are back, and a part is acknowledged. The laptops return, and Complete gets `NoSuchUpload`.

**Cause.** The bucket's deletion stays undone, but the tombstones that it wrote for the upload and its parts return like any other. A new part does not write the upload's record again, so nothing outranks them.

**Test.** `TestAnUploadThatGoesOnAfterARescueOutlastsALostDeletionOfItsBucket` was the expected failure, on the real index under a virtual clock. `TestAnUploadGoesOnAfterARescue` is the same without the deletion.
An upload that was completed before the return kept its object and its blocks for the 40 generations that were run, in a private and a shared bucket, made again or not.

**No fix was built.** The client is told, and the upload had been ended by an acknowledged request.

| Way | Why not |
|---|---|
| Write the upload's record again with each part after a rescue | That could outrank the tombstone of a racing Abort or Complete, and open an ended upload. The earlier parts would still be lost. |
| Refuse these tombstones | Seats cannot tell them from those of deleted objects, which must return. |
| End all older uploads at a rescue | Every such upload would then fail, and not only these. |
