Packages: object. Release: 0.4. Status: current.

# PUTs were acknowledged into a bucket that no longer existed

**Found** by a model tester of membership. A member was admitted again after her buckets had been deleted. Her device, which had run all along, took PUTs that no listing showed.

**Cause.** The seats named no policy, and any policy in memory counted as no older than that. Reads and listings checked for this, and writes did not.

**Fix.** All three go through `bucket.named`, which answers that the bucket does not exist.

**Test.** `TestNoWriteGoesIntoABucketThatOnlyTheGatewayRemembers`.

**Cost.** None.
