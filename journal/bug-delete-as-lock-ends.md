# A delete got 503 just as its lock ended

**Fixed in part.** A model tester found it.

**How it showed.** A delete by id, sent as the version's lock ran out, got 503 where 403 or 204 was due.

**Cause.** The delete is decided under one majority's clocks, and filed under another's. If the second was a moment behind, the seats refused a change that the object's head already carried.

**Fix.** A filing that is refused by a lock with under 5 s left is sent again every half second. The seats' rule is unchanged.

**Cost.** Such a delete can take 5 s longer. It still gets 503 if a seat's clock is further behind than that, and is then [taken back](bug-half-deleted-version.md). That can happen with no fault, in a new cooperative on busy processors.

**Test.** `TestADeletionSucceedsThoughTheSeatsEndItsLockASecondApart`. `TestADeletionIsAnsweredThoughTheSeatsEndItsLockFarApart` is the expected failure.
