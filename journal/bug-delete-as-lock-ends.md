Packages: object. Release: 0.6. Status: current.

# A delete got 503 just as its lock ended

**Fixed in part in 0.6, and wholly in 0.7.** A model tester found it.

**How it showed.** A delete by id, sent as the version's lock ran out, got 503 where 403 or 204 was due.

**Cause.** The delete is decided under one majority's clocks, and filed under another's. If the second was a moment behind, the seats refused a change that the object's head already carried.

**Fix.** A filing that is refused by a lock with under 5 s left is sent again every half second. The seats' rule is unchanged.

**Cost.** Such a delete can take 5 s longer. It still gets 503 if a seat's clock is further behind than that, and is then [taken back](bug-half-deleted-version.md). That can happen with no fault, in a new cooperative on busy processors.

**Test.** `TestADeletionSucceedsThoughTheSeatsEndItsLockASecondApart`. `TestADeletionIsAnsweredThoughTheSeatsEndItsLockFarApart` is for the rest.

## In 0.7

A deletion that relies on a retention having run out now takes two steps. The first removes the retention, and the version stays readable. If the seats refuse that, nothing has been deleted, and the answer is a true 403.
The second deletes a version with no lock, which no seat refuses. So a crash at any point leaves a key that reads as its listing says.

A prototype kept the version current in the head until its tombstone was filed. That needs a new format, keeps the 503, and still hides an older version whose deletion is pending when the one above it goes.

**Cost.** Deleting the only version of a key, whose retention had run out, took 17 round trips on the virtual clock, against 10 before. Up to 64 versions of a key share them. It also leaves two more records in the history.

**Test.** `TestAVersionWhoseDeletionWasCutOffAndIsRefusedIsCurrentIfItIsListed`.
