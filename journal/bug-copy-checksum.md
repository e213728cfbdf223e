Packages: s3. Release: 0.4. Status: current.

# A copy got a checksum that was not of its bytes

**Found** by a model reviewer of the gateway. A multipart object was copied to another bucket with its own algorithm asked for. The copy had a plain ETag and a SHA-256 that ended in `-1`.

**Cause.** A copy kept its source's checksum whenever the algorithm was the same, even one of the parts' checksums.

**Fix.** A checksum of parts stays only with a copy that shares the parts and asks for no other. A copy that asks is summed afresh.

**Test.** `TestACopyKeepsAChecksumOfPartsOnlyWithTheParts`.

**Cost.** A copy of such an object to another bucket has no checksum unless it asks for one, which takes a second read.
