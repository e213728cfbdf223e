Packages: object. Release: 0.6. Status: current.

# A further `rescue restore --as` undid a client's change of tags or of a hold

**Found** by a model tester of the fixes. It came with the fix of [lacking-misses-locks-and-metadata](bug-lacking-misses-locks-and-metadata.md), and was never released.

**How it showed.** A client removed a version's tags in the new bucket, and lifted another's hold. The next run put both back, and exited with 0.

**Cause.** Labels that a found version had once had passed for outdated ones, whoever had set them.

**Fix.** The key's heads in the new bucket show whether a client has changed them. If so they stay, and the key is named. A compliance lock is copied all the same.

**Cost.** One more round if the labels differ. Heads last 30 days, so a run after that can still put such labels back.

**Test.** `TestAFurtherRunLeavesAClientsTagsAndHoldsAlone`.
