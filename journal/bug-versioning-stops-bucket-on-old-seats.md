Packages: bucket. Release: 0.6. Status: replaced by [level 3 as the oldest that runs](refusing-old-programs.md).

# On seats of 0.5, the 65th change of versioning in a day stopped the bucket

**Ended in 0.7,** which does not run beside 0.5. The code that this entry describes has been deleted, with its tests.

**Found** by a model tester of the fixes. It came with the fix of [version-lost-as-versioning-begins](bug-version-lost-as-versioning-begins.md), and was in no release. PUT, LIST and HeadBucket got 503.

**Cause.** The fenced policy was written, and the seats then refused to end the epoch, as the device had used up its allowance. Every request that needed the policy waited for that.

**Fix.** The device takes the change back within the same epoch, so that it has never counted, and says why it is refused.

**What was rejected.** Letting the change count with no fence would bring the lost version back. Seats of 0.5 cannot be asked about the allowance without spending it.

**Cost.** Such a change is refused until the allowance has refilled. A gateway of 0.5 can see it for a moment. If the device stops between its two writes, the bucket still waits for the allowance or for another of the owner's devices.

**Test.** `TestAChangeOfVersioningThatTheSeatsRefuseLeavesTheBucketAsItWas`.

**Still open** for the start of versioning or of object lock, as taking that back [lost versions](bug-withdrawn-versioning-loses-version.md).
`TestABucketServesThoughSeatsOfAnEarlierReleaseRefuseToBeginVersioning` is the expected failure.
