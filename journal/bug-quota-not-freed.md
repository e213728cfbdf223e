Packages: block. Release: 0.4. Status: current.

# A quota was "used up" with an empty bucket

**Found by** a model tester of blocks. A member with a quota of 50 MB stored and deleted 30 MB again and again. After about three quotas' worth every PUT got 507, with the disks 14% full, and `status` said 0%.

**Cause.** A host forgave deleted bytes only up to one more quota or a tenth of its disk, so that one member's garbage could not fill it. The bound took no account of how empty the disk was, and the error advised deleting more.

**Fix.** A member's live and deleted bytes together may take three fifths of the room that others leave. Past that, the error says that deleted objects use up the quota, and that their space comes back within four days.

**What it let through.** One host could [come near its limit](bug-garbage-fills-one.md) with such bytes.

**What is left.** Some bound must stay, as deleted blocks are kept for two to four days for the sake of slow readers and pending writes. `status` does not show deleted bytes.

**Cost.** One member who rewrites a lot leaves the others less room for those days.

**Tests.** `TestDeletingMakesRoomHoweverOftenAMemberRewrites` and `TestEndlessRewritingLeavesRoomForOthersAndIsToldWhy`.
