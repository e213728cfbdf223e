Packages: repair. Release: 0.4. Status: current.

# A rotten copy elsewhere, or its own sick disk, stopped `retire` without a word

**Found by** a model reviewer of blocks and repair. With four rotten copies on another holder, 300 of 400 blocks remained after three hours. With a sick disk, all remained, and `retire` blamed a sleeper.

**Cause.** A holder that found its copy damaged while confirming it told nobody, so it was never mended. A sick disk deletes nothing, so its count never fell.

**Fix.** A failed confirmation casts doubt on the copy, like a reader's. The three proofs of handing on are as they were. With a sick disk, `retire` stops, and tells the keeper to revoke the laptop and leave it running.

**Cost.** None. Counting a sick disk's blocks as handed on without deleting them was not tried: the revocation already does that job.

**Tests.** `TestADamagedCopyElsewhereDoesNotHoldUpARetirement` and `TestALaptopWithASickDiskIsToldThatItCannotRetire`. Both fail without the fix.
