# With restic 0.16, an interrupted restore could fail at every rerun

**Fixed.** Found by a model tester of the clients.

**How it showed.** The folder had a named pipe. Each rerun fetched everything again, failed, and blamed the bucket.

**Cause.** restic 0.16 does not replace a pipe that it has made before.

**Fix.** Pipes and devices are removed from the unfinished folder before restic goes on, like the other files that it cannot mend.

**Test.** `TestAResumedRestoreFindsNoPipeInItsWay` fails without the fix. It does not run restic 0.16, as the tester's script does. **Cost.** None.
