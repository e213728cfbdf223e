Packages: bucket. Release: 0.6. Status: replaced by [level 3 as the oldest that runs](refusing-old-programs.md).

# On seats of 0.5, a refused change of versioning stopped the bucket if its client hung up

**Found** by a model tester of the late fixes. The fix of [versioning-stops-bucket-on-old-seats](bug-versioning-stops-bucket-on-old-seats.md) had missed it, and it was in no release. LIST and PUT got 503, though no node had failed.

**Cause.** Only the withdrawal outlasted the request. If the policy's write or the fence was cancelled, the device never learned that the seats refused, and took nothing back.

**Fix.** The whole change outlasts its request, for up to 45 s. A request that has ended before the policy is made still changes nothing.

**What was rejected.** The policy could keep the earlier versioning, so that whoever is refused withdraws it. But one device could then withdraw a change that another goes on to fence and acknowledge.

**Cost.** A change may finish after its client has left. Its 45 s count from when the bucket has been opened, so its 503 can come that much later. If the device stops or loses the seats between its two writes, the bucket still waits for the allowance or for another of the owner's devices.

**Test.** `TestARefusedChangeOfVersioningIsTakenBackThoughItsClientHangsUp`.
