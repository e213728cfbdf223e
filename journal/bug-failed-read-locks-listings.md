Packages: index. Release: 0.6. Status: current.

# A read that failed left a seat's listings of a bucket locked

**Found** by a model fixer, in a census of the tests. `TestASeatCannotSpoilAListing` and `TestAnOwnersUnreadableRecordIsAnErrorAndNotAnAbsence` hung in 3 of 237 runs. It was not seen on real processes.

**How it showed.** After the test had ended, a seat's handler waited for ever for a lock that no goroutine held. The test program then ran until its timeout.

**Cause.** A seat remembers how each bucket stood when it was last listed, and reads its index under that bucket's lock. A read of a damaged or closed file panics, and the store turns that into an error.
The lock was not released on that path. In the tests the file was closed as the host stopped. By the code, a rotten page does the same to a host that goes on running: its later listings of that bucket wait for ever.

**Fix.** One function takes the lock, reads, and releases it with `defer`. A search of `internal/index` for other locks that are held over a read without `defer` found none.

**Test.** `TestAReadThatFailsLeavesNoBucketLocked` fails without the fix. Of 210 runs of a program that plays both of the other tests ten times, 9 hung on this lock before and none after.
