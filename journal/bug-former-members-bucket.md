Packages: object. Release: 0.4. Status: current.

# A guest could not drop a former member's bucket for a year

**Fixed.** A model fixer of the gateway noted it as a cost of [an earlier fix](bug-forgotten-share.md). The guest's DeleteBucket got 403, and the name stayed in their list until its owner's data was forfeited.

**Cause.** A readmission changes no policy, so the guest's other gateways would not have noticed that the name had been forgotten, and would have gone on taking writes.

**Fix.** The guest's catalog marks the bucket as dismissed, which counts only while the seats refuse the guest. Each gateway reads the catalog when it is refused, so all agree.

**Test.** `TestAGuestDropsTheBucketOfAFormerMember`.

**Cost.** The bucket is back in the list if its owner is readmitted. A gateway that had it open may answer a request for one of its objects with 403, not 404.
