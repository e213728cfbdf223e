Packages: object. Release: 0.4. Status: current.

# A guest's devices disagreed on a shared bucket that was forgotten while its owner was out

**Found** by a model tester of the later fixes, in 2 runs of 2. It is a case that the fix of [forgotten-share](bug-forgotten-share.md) misses.

**To reproduce.** A newcomer shares a bucket with a guest, who writes to it from two devices. A voucher revokes the device that voted for her, so her admission lacks a vote and the guest gets 403.
He sends DeleteBucket on one device, and gets 204. The voucher votes again. His other device, unused meanwhile, then answers a PUT with 200, while the first says `NoSuchBucket` to a GET of that key.
By reading, the object is in the owner's bucket, so this is a wrong answer and no loss.

**Cause.** A gateway reads its entry for a shared name again when the seats refuse it or the policy changes. But seats also refuse while the owner is no member, and her return changes no policy.

**Fix.** A seat that refuses says whether the policy is why. A guest forgets a name only if a majority has said so, as a new policy must then come before access returns. Otherwise DeleteBucket gets 403.

**Test.** `TestAGuestsDevicesAgreeOnASharedBucketAfterItsOwnerWasOut`.

**Cost.** A former member's bucket stays on a guest's list until its records are dropped, after 52 weeks. A program that copies all buckets must leave it out.

**Rejected.** To go by the gateway's own roster only narrows the gap, as it can lag behind the seats'. To hide the name until the owner returns would bring back a bucket after a DeleteBucket had got 204.
