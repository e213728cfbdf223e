Packages: object. Release: 0.6. Status: replaced by [level 3 as the oldest that runs](refusing-old-programs.md).

# A stalled Complete undid a PUT, after a device of 0.5 had completed the same upload

**Ended in 0.7,** which does not run beside 0.5. The code that this entry describes has been deleted, with its tests.

**Fixed in part. Found** by a model tester of the index's fixes, whose checker met it under load. A Complete stalled on an upgraded device. Its repeat got 200 from a device of 0.5, and so did a PUT of the key. The first then put the upload back over the PUT, in 65 of 255 rounds.

**Cause.** All Completes of an upload make one named write, which takes effect once. But 0.5 stores the object with a plain write. The upgraded device looked for one only if 0.5 had chosen the ending, and only before it stalled.

**Fix.** Inside its compare-and-swap, a Complete that finds the key changed reads the upload again. If that is closed, it writes nothing and gives the stored result. 0.5 closes an upload before it answers, so no write that follows an answered Complete is replaced.

**Still open.** If the device of 0.5 has stored the object and not yet closed the upload, it is stored twice. Only the key's history could tell. That was not tried, as guests cannot read it, and would be refused whenever a write raced their Complete.

**What failed.** At first every changed key caused that read. A second model tester showed that with a round trip of 1.2 s it outlasts the writer's turn, so that a Complete of a busy key with versions failed after 45 s. The read is now left out if the key's record shows that it has had no plain write, or if versioning was on before the Complete chose its ending. Only the tester's script covers that.

**Cost.** In a bucket with no versions, a Complete that races a write of its key takes one more read for each try.

**A lead.** About 5% of the Completes that went to both releases lost their version ID on a later repeat, before this fix too. The cause is unknown.

**Tests.** `TestASlowCompleteReplacesNothingThatFollowedAnEarlierReleasesRepeat` fails without the fix. `TestASlowCompleteReplacesNothingThatFollowedAnEarlierReleasesUnansweredRepeat` is expected to fail.
