Packages: index. Release: 0.6. Status: current.

# Writes that raced on one key got 503, with no fault

**Found** by a model tester in the [last check of 0.5](last-check-of-0.5.md): 22 writes in the scene `voted`. Release 0.5 called it a limit, and a model reviewer showed that it is none.
The same cause was listed for buckets with versioning as `versioned-race`, and for guests' retries as `guest-retry-409`.

**Cause.** A write that a rival's bar has stopped may lie on some seats. Its gateway learned what had become of it only from the newest record's trail.
A plain write has no trail, and others list 16 writes, so the gateway often could not tell, and refused.

**Fix.** The next reservation asks each seat to search its past for the write, and a majority of those [traces](../docs/contributors/stamps.md#conditional-writes) decide.
The question and the answer are new fields of the reservation. A seat of 0.5 gives no answer, which counts as "cannot tell", so no level is needed.

**What was tried.**

| Idea | Outcome |
|---|---|
| Count a plain write as made just before a higher plain one, and change nothing else | Sound, and used where seats cannot tell. But it leaves full trails and conditional writes with 503, and it drops a write that could have been stored. |
| Read the history | Guests may not. Its answers may also come from other seats than those that have set the bar, so one of them could take the record afterwards. |
| Test a condition again whenever a majority has never stored the record | `lab/swapmodel` refuted it at seed 2: the write got 412, and stayed in another seat's history with nothing to pass over it. |
| The same, if a majority passes over the write's first record | Refuted at seed 59,841, for a write that had been sent twice. |

**Cost.** A seat reads up to 32 MiB for one search. A retried write no longer shares its first round with others.
A conditional write that a plain one has directly replaced gets 409, as two rivals can both be in that position.
A write with no condition counts as made and replaced at once there. The history could lack it, which was [another bug](bug-overtaken-write-not-kept.md).
While most of a bucket's seats run 0.5, a write that over 16 conditional ones have overtaken can still get 503.

**Tests.** `TestAPlainWriteThatOthersOvertookSucceeds`, `TestAPlainWriteThatWasReadAndReplacedIsNotMadeAgain`, `TestASwapThatOthersOvertookGetsATrueAnswer` and `TestOnlyAConditionalWriteIsRefusedForARace`.
`lab/swapmodel` has the rule, and four faults that each remove a part of it.
