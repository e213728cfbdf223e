Packages: object. Release: 0.6. Status: current.

# `rescue restore --as` changed `null` versions, and dropped the state of versioning

**Found** by a model tester of [versions under faults](versions-under-faults.md).

**How it showed.** `null` versions got an id. Suspension and default retention were dropped.

**Cause.** The new bucket began plain, and each version switched on what it needed.

**Fix.** The bucket begins with the found one's versioning, which the plan says. A returning version is `null` if it was, unless another is by now.

**Cost.** None.

**Test.** `TestACopyKeepsNullVersionsAndTheBucketsVersioning`.
