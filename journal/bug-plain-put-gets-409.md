Packages: index, object. Release: 0.6. Status: current.

# A guest's PUT with no condition got 409 if its first try had been lost

**Found** by a model tester of versions. boto3 retried a PUT while the guest's gateway restarted. The retry got 409, which boto3 does not repeat, so the file was not stored.
It took a bucket with versioning, and a key that had ever had over 16 writes.

**Cause.** A retry looks for its first try, so that it makes no second version. A trail lists 16 writes, and a guest may not read the history, so the search ended in doubt.

**Fix.** The seats [search for the write](bug-overtaken-write.md), for guests too. If they cannot tell, a write with no condition gets 503 and never 409.

**Cost.** None beyond that search. Seats cannot tell if they run 0.5, or if the owner has had the bucket's history forgotten. The same request then gets 503 at each retry, and a new one succeeds.

**Tests.** `TestAGuestsRetryLearnsWhatBecameOfItsFirstAttempt` and `TestAGuestsRetryMakesNoSecondVersion`.
