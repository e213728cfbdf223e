Packages: object. Release: 0.4. Status: current.

# One spoilt policy ended its bucket, and failed ListBuckets and `rekey`

**Found** by a model reviewer of the roster. A stolen device's altered program wrote a policy that did not decode.

**Cause.** Every use of a policy decoded it first, and failed if it could not. ListBuckets did so for each bucket, and renewing keys began with that list.

**Fix.** ListBuckets reads only the signed fields that say whether a bucket exists. After a revocation the owner takes a policy that does not decode for any other of a thief's:
it has no keys and no proof, so `device rekey` shows its grants and replaces it.

A policy that decodes could still stop its bucket: by claiming a later era, by more keys or grants than can be written again, or by grants to keys that are no keys.
A device that is behind also sees a later era, so no node replaces such a policy by itself. `device revoke` and `rekey`, which have just begun the latest era, name the bucket and replace it when the member agrees.
Seats refuse a floor that lies in a later epoch, as that would leave no version to reserve.

**Tests.** `TestAPolicyThatAThiefMadeUnreadableIsReplacedAfterTheRevocation`, `TestAPolicyThatNoChangeCanFollowIsReplacedAfterTheRevocation` and `TestSeatsTakeNoFloorOfALaterEpoch`.
`TestADeviceThatIsBehindReplacesNoLaterPolicyUnasked` guards the other side. None was run on real processes, as that takes an altered program.

**Cost.** A list of earlier keys that is spoilt is lost. The owner still opens every record, but guests open only those under the bucket's first key and the new ones.

**Limits.** A thief can still spoil [a name that has no bucket](bug-spoilt-name.md). With [an altered seat](dating-records.md) a thief can still plant a floor.
