Packages: object. Release: 0.6. Status: current.

# A PUT got 200 and a version id, and that version never existed

**Found** by a model tester of the index. Two devices wrote one key as versioning was switched on, and one of them stalled in its first round. Its version gave 404 through every gateway.

**Cause.** The stamp was reserved before versioning began, and the record was made under the later policy. The other device's plain write had got a higher stamp in between.
A plain record is no bar, so the seats acknowledged the head and filed it straight into the past.

**Fix.** A change of versioning [counts only from the next epoch](../docs/contributors/heads.md#changing-a-buckets-versioning), and ends the present one. Seats refuse the tickets of an epoch that has ended,
so every version has a stamp above all plain writes. It uses a call that 0.5 has, and so needs no level. It also mends [late-put-destroys-null-version](bug-late-put-destroys-null-version.md).

**What was rejected.** Seats could refuse a record that names an older policy than theirs. But a record that one seat took in time would still spread afterwards.

**Cost.** PutBucketVersioning and PutObjectLockConfiguration take a change of epoch, during which writes to that partition wait. After 64 in a day, each takes 2 s more.
The policy has a new field, which 0.5 ignores. So the bug stays while the device that writes, or the one that changes the versioning, runs 0.5.
Seats of 0.5 end an epoch only for the owner, and [only 64 times a day](bug-versioning-stops-bucket-on-old-seats.md). If a change is cut off there, guests get 503 until an owner's device uses the bucket or the epoch ends.

**Tests.** `TestAVersionWhoseStampIsFromBeforeVersioningExists` and `TestAGuestFinishesAChangeOfVersioningThatWasCutOff`.
