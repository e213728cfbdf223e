# In an outage, uploads that awaited an invitation were refused one by one, over minutes

**Found** by a model tester of the fixes to writes. It came with the fix of [wide-backup](bug-wide-backup.md). With two of three homes asleep, the last of 60 PUTs had its 503 after 251 s.

**Cause.** Each invited request sent some bytes before it failed, which restarted the 45 s of all behind it.

**Fix.** From a block's failure until one is stored, nothing counts as progress for the requests that await an invitation.

**Test.** `TestRequestsThatFailInAnOutageAreNoProgressForThoseBehind`.

**Cost.** If a client hangs up in mid-block, and no block is then stored for 45 s, those waiting get 503 though bytes move.
