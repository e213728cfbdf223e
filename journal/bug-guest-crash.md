Packages: s3, bucket. Release: 0.4. Status: current.

# A guest's upload record crashed the owner's node

**Found** by a model reviewer of the gateway. An altered program started an upload with SHA-256 and an unknown type of checksum. The owner's Complete panicked outside the handler's goroutine.

**Cause.** `checksum.Join` refused a hash for the type `FULL_OBJECT`, but took every type other than `COMPOSITE` for a CRC, and cut 32 bytes from 8.

**Fix.** Only a CRC is joined unless the type is `COMPOSITE`. The object then has no checksum.
The rest of what a guest can write was read for the same mistake: sizes are checked as a record is opened, without overflow, and any volume number has a ranking.

**Test.** `TestAGuestsUploadRecordDoesNotCrashItsOwner`, and the sizes in `TestARecordIsSealedJustIfItWouldOpen`.

**Cost.** None.
