Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# A flipped bit in `rescues.cbor` kept a device from its buckets

**Fixed.** **Found by** a model tester of the fix for [cut-off-seats](bug-cut-off-seats.md), which added that file. No release had it.

**How it showed.** After one rescue among three homes, the stored count went from 1 to 3. The device then took the healthy seats for ones that had been given up, and answered 503 while a laptop was away.

**Cause.** The file had no checksum. Nor had `repair/holdings.v1`, in which a host keeps what members have on other hosts.

**Fix.** Both have one, and a damaged file counts as a missing one. [Other files](bug-state-rots.md) followed.

**Test.** `TestADeviceBelievesNoRottenCountOfRescues`. Nothing flips a bit of the second file.
