# While laptops run 0.5, a PUT that races with a Complete can get 503

**Open. Found** by a model tester of the fixes, on real processes. Six clients put one key while two completed uploads of it. 43 of 1,345 and 57 of 1,567 PUTs failed. None did with upgraded laptops, or before the fix of [overtaken-write-not-kept](bug-overtaken-write-not-kept.md).

**Cause,** by reading. A Complete bars the PUT, and seats of 0.5 cannot say whether the history keeps it. So `update.untraced` refuses. That fix stays, as without it such a PUT got 200 and could be missing from the history.

**Test.** None yet.
