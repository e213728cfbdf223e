Packages: index. Release: 0.4. Status: current.

# A revoked device wrote through its member's donated laptop

**Found by** a model reviewer of the roster, in simulation.

**How it showed.** With the revoked device's `member.key` and the key of that member's laptop, an altered program deleted an object. Every seat was honest.

**Cause.** Seats gave a laptop the rights of its keeper, though no laptop needs them. Holders of blocks already refused laptops as writers.

**Fix.** A seat admits no host to any bucket, for reading or writing.

**Test.** `TestARevokedDeviceWritesNothingThroughItsMembersLaptop`, in `internal/index`. The fix costs nothing.
