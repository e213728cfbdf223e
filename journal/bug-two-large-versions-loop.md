Packages: object. Release: 0.6. Status: current.

# With two large versions, a hold or an undo looped and filled the index

**Found** by a model tester of the record of requests. A key had two versions with over 10,000 parts between them. A hold on the older got 503 after 45 s, and an undo of its deletion never ended.
Every seat's index grew by 2 MiB a second meanwhile.

**Cause.** A change to a version travels in the head, beside the current version. If they did not fit, the gateway filed the current one and tried again, without a bound.
That helps only an edit which displaces the current version, and each turn wrote the head.

**Fix.** Such a change goes straight to the version's own record, by compare-and-swap. The head is then written once, and the record again, so that a rival edit is neither lost nor overrides a lock.
The current version is filed at most once, and the turns are bounded.

**What was rejected.** A head could refer to the version's record in place of its parts. That is a new format, which 0.5 cannot read, and a version that is being brought back has no record to refer to.

**Cost.** Such a change writes three large records, which stay in the history.

**Tests.** `TestTheOlderOfTwoLargeVersionsCanBeChanged` and `TestOfAHoldAndADeletionOfALargeVersionOneSucceeds`.
