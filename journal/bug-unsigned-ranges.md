Packages: object. Release: 0.6. Status: current.

# A guest could forge ranges of objects that 0.4 stored

**Found** by reading, and listed as a limit of 0.5. A model reviewer of the design saw that the fix already existed for copies. It was not shown on real processes, as it takes an altered program.

**Cause.** Releases up to 0.4 [signed no chunks](signed-chunks.md), so whoever has an object's key can make others. Only the ETag vouches for the bytes, and only a whole read was checked against it.

**Fix.** Every range of such an object goes the way of a copied one. The gateway reads the whole object once, checks the ETag, and keeps a hash of each block. It serves only blocks that match.
A client may time out during that read, so the next request goes on where it stopped. Otherwise a large object would never be served.

A whole read is as before: forged bytes break it off before its end. The ETag also does not bind the guest who uploaded the object, who could have prepared a collision.

**Cost.** The first range of an old object waits for all of it, and needs a holder of every block awake. A gateway remembers 1,024 objects until it restarts. Copying an object onto itself signs it, which ends the cost.

**Tests.** `TestNoByteOfAForgedRangeIsServed` and `TestTheProofOfARangeGoesOnWhereItWasCutOff`.
