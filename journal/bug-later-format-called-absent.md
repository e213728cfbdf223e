# A version in a later sealed format "did not exist"

**Found** by a model reviewer, with a unit test. No release has written such a record yet.

**Cause.** A guest's record or a version's that does not open counts as deleted, so that junk cannot stop listings or block a name. That also covered one whose format number is unknown,
and the contributors' manual advised a new number as the way to have old programs refuse.

**Fix.** A read, a condition or a delete by id that meets such a record gets 503, and so does DeleteBucket if the owner wrote it. The key can still be overwritten.
Listings still skip it, and a guest's does not keep a bucket, as any guest can claim a format. So the manual now demands a new field in the index record too, which seats take only from its level on.

**Cost.** Junk that starts with an unknown number reads as 503 in place of 404, until it is overwritten or undone.

**Test.** `TestAVersionOfALaterSealedFormatIsNotCalledAbsent`.
