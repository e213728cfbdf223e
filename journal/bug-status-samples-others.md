Packages: status. Release: 0.4. Status: current.

# A shared library hid the loss of a member's own objects from `status`

**Found by** a model tester of the clients. A member had 3 objects, all lost, and had accepted a library of 6,000. `status` said "Yes" in 8 of 13 reports. Release 0.3 does the same.

**Cause.** One sample of 300 was drawn from all buckets. Private backups lie on other volumes than a library, so they do not share its fate.

**Fix.** The member's own objects and those shared with them are sampled apart.

**Cost.** Up to twice the lookups, within the same 40 s. Nothing else was tried.

**Test.** `TestASharedLibraryDoesNotCrowdAMembersOwnObjectsOutOfTheSample`, which fails without the fix.
