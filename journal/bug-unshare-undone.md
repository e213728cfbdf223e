Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# A rescue gave a former guest their access back for good

**Fixed** for buckets that this release deletes. Found by a model tester of the late fixes, on real processes.

**How it showed.** An owner ended a guest's access and deleted the empty bucket, on two laptops that a rescue gave up. Both returned. The owner made the bucket again and stored an object, and the former guest read it.
With no deletion, the end of the access came back.

**Cause.** A bucket has one policy, so the deletion had overwritten the end of the grant. Seats [refuse a returning deletion](bug-rescue-deleted-bucket.md), and so kept the older policy, with its grants and key.

**Fix.** If a bucket has ever had guests, its deleted policy carries a second signed one: that of the bucket made again, with no grants and a new key. Its version lies just below the closing's, so it counts only where that was lost.
A host that copies from a returning laptop treats it as one more offered record, if the bucket exists there.

**Tests.** `TestAccessThatEndedBeforeALostDeletionEndsAgain`, and `TestALostDeletionBringsBackNoBucketThatTheRescueLacked`.

**Cost.** One more field in such a policy, which about doubles its size. When it comes back, the bucket's settings and its unfinished uploads from before the rescue end, as the deletion had ended them.

**Limits.** The guest has access until the laptops return. A policy that the owner writes before then outranks this one, as it does [any lost change of grants](bug-rescue-locks-guests.md); `keyroute bucket access` writes one, and shows who has access.
If a survivor has the closing, or the deletion was cut off before its last step, the grants stay as they were just before the deletion.

**Rejected.** To carry the closing itself could delete the bucket after all, where a survivor has only the verdict.
