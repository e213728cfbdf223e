# A guest's devices disagree on a shared bucket that was forgotten while its owner was out

**Open.** Found by a model tester of the later fixes, in 2 runs of 2. It is a case that the fix of [forgotten-share](bug-forgotten-share.md) misses.

**To reproduce.** A newcomer shares a bucket with a guest, who writes to it from two devices. A voucher revokes the device that voted for her, so her admission lacks a vote and the guest gets 403.
He sends DeleteBucket on one device, and gets 204. The voucher votes again. His other device, unused meanwhile, then answers a PUT with 200, while the first says `NoSuchBucket` to a GET of that key.
By reading, the object is in the owner's bucket, so this is a wrong answer and no loss.

**Cause.** A gateway reads its entry for a shared name again when the seats refuse it or the policy changes. But seats also refuse while the owner is no member, and her return changes no policy.

**Test.** `TestAGuestsDevicesAgreeOnASharedBucketAfterItsOwnerWasOut`, marked as a known bug.

**Not done.** A refusal does not say whether the policy or the roster caused it. To go by the gateway's own roster only narrows the gap, as it can lag behind the seats'.
If seats said why they refuse, a guest could forget a name only when the policy does. That changes a call, and leaves a former member's bucket on the list.

The tester also saw once that a deleted shared bucket returns to the guest's list, with 403, when its owner makes a private one of that name. That was not looked into.
