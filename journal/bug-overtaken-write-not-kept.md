Packages: index. Release: 0.6. Status: current.

# A write that a plain one overtook could be acknowledged, and missing from the history

**Found** by a model reviewer of the changed tests: `lab/swapmodel` had stopped demanding that the history shows such a write. With that demand, 594 of 30,000 seeds failed.
It came with the fix of [overtaken-write](bug-overtaken-write.md), and was in no release.

**Cause.** A rival's bar stopped a write with no condition, and a plain write with a higher stamp took effect. The first then counted as made just before the second, even if one seat had its record, or none.
Every read was right, but no undo could bring the write back.

**Fix.** Its gateway has the seats end the epoch, and asks again. The next epoch begins with the same records on every seat. If they have this one, the write succeeds. Otherwise it is made again.
Any writer of a bucket may now end an epoch, at the pace that is set for changes of versioning. It already could, by leaving a bar.

**What was rejected.**

| Idea | Outcome |
|---|---|
| Succeed if a majority has stored the record | A rival's record that passes over it may lie on another seat, or be on its way. The model's fault `OpenEpochKeeps` shows that at seed 22,021. |
| Write it again | Somebody may have read it, and would see it twice. That is the fault `ReplacedIsMadeAgain`. |

**Cost.** Such a race costs its partition a change of epoch. Where the seats cannot trace the write, as those of 0.5 cannot, it gets 503 unless [the history tells](bug-old-seats-fail-plain-puts.md).

**Tests.** `TestAPlainWriteThatOneSeatHasIsNotAcknowledgedUntilMostKeepIt`. `TestNoHistoryIsWrong` has the demand again, and held on 100,000 seeds.

**In the simulator.** Before the fix, `lab/indexsim` once reported that a value had "left the history", at seed 4, after a one-way cut and two epochs begun for unsure seats. It did not recur in 300 runs.
`TestAnOvertakenWriteOutlastsAChangeWithoutItsSeat` has that shape: the one seat with the record misses a change, returns unsure, and gives the record up. It failed 20 runs of 20 before the fix, and none of 200 with it.
The simulator's log does not say how that value was written, so this is its likely cause, and not a proven one.

The other suspect was a write that a majority has, and whose successor lies only on the seat that missed it. `TestAWriteIsKeptThoughItsSuccessorsSeatMissedIt` passes with or without the fix.
