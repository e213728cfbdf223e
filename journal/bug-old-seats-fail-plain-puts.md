# While laptops run 0.5, a PUT that races with a Complete can get 503

**Fixed in part. Found** by a model tester of the fixes, on real processes. Six clients put one key while two completed uploads of it. It came with the fix of [overtaken-write-not-kept](bug-overtaken-write-not-kept.md).

**Cause.** A Complete bars the PUT, and seats of 0.5 cannot say whether the history keeps it. So the gateway refused.

**Fix.** The gateway reads the name's history itself. The write has succeeded if another was made from it. It is made again if a conditional record of this epoch passes over it.
Otherwise the gateway has the epoch ended, after which all seats agree on whether they have it. With the tester's script and laptops of 0.5, 87 of 4,175 PUTs failed before, and none of 2,271 after, in one run each.

**What is left.** Seats of 0.5 show a guest no history, and end only 64 epochs a day for a device. To succeed without either would acknowledge a write that the history may lack.

**Cost.** Those 64 are shared with [changes of versioning](bug-versioning-stops-bucket-on-old-seats.md).

**Tests.** `TestAnOvertakenPlainWriteSucceedsOnSeatsOfAnEarlierRelease`, `TestAPlainWriteThatWasReadAndReplacedIsNotMadeAgainOnOldSeats`, and a case of `TestAPlainWriteThatOneSeatHasIsNotAcknowledgedUntilMostKeepIt`.
`TestAGuestsOvertakenPlainWriteSucceedsOnSeatsOfAnEarlierRelease` is the expected failure.
