Packages: index. Release: 0.6. Status: replaced by [level 3 as the oldest that runs](refusing-old-programs.md).

# While laptops run 0.5, a PUT that races with a Complete can get 503

**Ended in 0.7,** which does not run beside 0.5. The code that this entry describes has been deleted, with its tests.

**Fixed in part. Found** by a model tester of the fixes, on real processes. Six clients put one key while two completed uploads of it. It came with the fix of [overtaken-write-not-kept](bug-overtaken-write-not-kept.md).

**Cause.** A Complete bars the PUT, and seats of 0.5 cannot say whether the history keeps it. So the gateway refused.

**Fix.** The gateway reads the name's history itself. The write has succeeded if another was made from it. It is made again if a conditional record of this epoch passes over it.
That only halves the refusals. In one run each of the tester's script, 89 of 3,499 PUTs failed before, and 29 of 2,290 after.

**What is left.** Seats of 0.5 show a guest no history. And in other races only the end of the epoch would tell. To succeed without that would acknowledge a write that the history may lack.

**What was taken back.** With the epoch ended in those races, none of 2,271 PUTs of the tester's script failed, against 87 of 4,175. But that [could stop a bucket](bug-races-stop-bucket.md).

**Cost.** Such a write reads a page of history.

**Tests.** `TestAnOvertakenPlainWriteSucceedsOnSeatsOfAnEarlierRelease`. `TestAGuestsOvertakenPlainWriteSucceedsOnSeatsOfAnEarlierRelease` is the expected failure.
