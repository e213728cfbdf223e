# A PUT that gets 507 can be stored all the same

**Open.** No fix has been built. **Found** by a model tester of the core. Such PUTs were absent from a listing, and present 32 s later.

**Cause,** by reading. Each seat judges the room by itself. One takes the record while the others refuse it, and they copy it later.

**What to try.** End the epoch, and give 507 only if the next one lacks the record.

**Test.** None.
