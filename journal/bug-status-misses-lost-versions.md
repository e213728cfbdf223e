Packages: status. Release: 0.6. Status: current.

# `status --all` said "Yes" while a locked old version was lost

**Found** by a model tester of the operator's tools, on real processes. A version under a compliance lock was overwritten, and then lost its block on all three laptops.

**Cause.** The census listed only current objects.

**Fix.** In a bucket with versioning it lists the old versions too, and names a lost one with its id.

**Cost.** One more listing for each such bucket. Without `--all`, old versions are drawn only from the first thousand.

**What failed.** At first old versions shared one drawing with the objects, and crowded them out. One that was deleted meanwhile failed the whole check. A model tester of the fix found both.

**Tests.** `TestALostOldVersionIsNamed` and `TestOldVersionsNeitherCrowdObjectsOutNorFailTheCheckByGoing`.
