Packages: object, s3. Release: 0.4. Status: current.

# A batch delete or a CreateBucket got 403, and took effect

**Found** by a model reviewer of the gateway, and by a checker of the promises. A grant ended half way through a batch, which got 403 with half its keys deleted.

**Cause.** Only a single object's write turned a late refusal into 503.

**Fix.** Once anything has been sent, a refusal is a 503: in a change of policy, in a bucket's deletion, and in the ending of an upload.
A batch starts no delete after one has failed, lets the others end, and answers 403 only if every one that it began was refused outright.

**Test.** `TestABatchDeleteGets403OnlyIfItHadNoEffect` and `TestARequestThatMayHaveTakenEffectIsNotCalledDeniedAtAnyStep`.

**Cost.** None.
