Packages: object. Release: 0.6. Status: current.

# After 32 later versions, a repeated request got 200 with no version id

**Found** by a model tester of the fixes, for a Complete and for an SDK's PUT. Nothing was written twice, but the client could not name its version.

**Cause.** The search for the earlier write went far back, and the search for its version covered only the newest 32.

**Fix.** It goes on through all of the key's versions.

**Cost.** A repeat whose version has been deleted lists them all.

**Test.** `TestARetryNamesItsVersionHoweverManyHaveFollowed`.
