# One spoilt policy ended its bucket, and failed ListBuckets and `rekey`

**Found** by a model reviewer of the roster. A stolen device's altered program wrote a policy that did not decode.

**Cause.** Every use of a policy decoded it first, and failed if it could not. ListBuckets did so for each bucket, and renewing keys began with that list.

**Fix.** ListBuckets reads only the signed fields that say whether a bucket exists. After a revocation the owner takes a policy that does not decode for any other of a thief's:
it has no keys and no proof, so `device rekey` shows its grants and replaces it.

**Test.** `TestAPolicyThatAThiefMadeUnreadableIsReplacedAfterTheRevocation`.

**Cost.** The list of earlier keys is lost with the policy. The owner still opens every record, but guests open only those under the bucket's first key and the new ones.

**Not done.** A policy that decodes but claims a later era than the owner's still stops its own bucket, as a device cannot tell that from being behind. A spoilt floor was not tested. The bug stays open for these: see `TestAPolicyThatClaimsAFutureEraIsReplacedAfterTheRevocation`.
