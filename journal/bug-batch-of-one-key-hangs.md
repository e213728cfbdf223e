Packages: s3. Release: 0.6. Status: current.

# A batch that deleted many versions of one key hung while laptops slept

**Found** by a model tester of the fixes, on 0.5 too. A batch of 60 versions, each with its ETag, had no answer after 100 s.

**Cause.** The steps waited for the key's turn and failed one after another, and each failure counted as progress.

**Fix.** Only a step that has an outcome counts. The batch gets 503 after 45 s without one.

**Cost.** None.

**Test.** `TestDeletesThatFailOneAfterAnotherAreNoProgress`.
