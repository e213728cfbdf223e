Packages: bucket. Release: 0.6. Status: replaced by [level 3 as the oldest that runs](refusing-old-programs.md).

# A refused start of versioning lost the versions that a gateway of 0.5 had made

**Found** by a model tester of the operator's tools. It came with the fix of [versioning-stops-bucket-on-old-seats](bug-versioning-stops-bucket-on-old-seats.md), and was in no release.

**How it showed.** On seats of 0.5, a device's 65th change of versioning in a day got 503. PUTs through a gateway of 0.5 had got version IDs meanwhile. The next PUT destroyed those versions.

**Cause.** The refused change was withdrawn, as if it had never counted. But a gateway of 0.5 goes by a policy as soon as it is written.

**Fix.** A change is withdrawn only if its owner could have reversed it anyway. The start of versioning or of object lock stays.

**Cost.** That bucket stops until the device's allowance has refilled, or another of the owner's devices uses it.

**Test.** `TestVersioningAndLockingAreNeverTakenBack`.
