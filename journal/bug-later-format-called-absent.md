Packages: object. Release: 0.6. Status: current.

# A version in a later sealed format "did not exist"

**Found** by a model reviewer, with a unit test. No release has written such a record yet.

**Cause.** A guest's record or a version's that does not open counts as deleted, so that junk cannot stop listings or block a name. That also covered one whose format number is unknown,
and the contributors' manual advised a new number as the way to have old programs refuse.

**Fix.** A read, a condition or a delete by id that meets such a record gets 503, and so does DeleteBucket if the owner wrote it. The key can still be overwritten.
Any guest can claim a format, and must not stop listings so. But a format is written only from its level on. So while a device supports its cooperative's coming level, such a record is junk, and is skipped.
Once it does not, listings, undo and DeleteBucket get 503 too. The manual also demands a new field in the index record, for the sake of 0.5.

**Cost.** Junk that starts with an unknown number reads as 503 in place of 404, until it is overwritten or undone. It can stop the listings of a device that the level has passed, until that is upgraded.

**Tests.** `TestAVersionOfALaterSealedFormatIsNotCalledAbsent`, `TestAListingDoesNotSkipAVersionOfALaterSealedFormat` and `TestAGuestsObjectOfALaterSealedFormatIsNeitherSkippedNorDeletedWithItsBucket`.
