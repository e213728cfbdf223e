Packages: s3. Release: 0.4. Status: current.

# A failed ListBuckets logged a bucket's name

**Found** by a model reviewer of the gateway. While one bucket's seats slept, ListBuckets put its name in the log, and told it to a key that was limited to another bucket.

**Cause.** The error's text had the name. The log blanked only the names in the request, and so also gave a short key away: with the key `x`, it said "inde…".

**Fix.** No error's text has a name. `object.UncheckedBucket` carries it in a field, which only the answer shows, and only to a key that may use that bucket. The log blanks nothing.

**Test.** `TestAFailedListBucketsNamesTheBucketOnlyToKeysThatMaySeeIt`.

**Cost.** `status` and `device rekey` do not say which bucket is out of reach. ListBuckets does.
