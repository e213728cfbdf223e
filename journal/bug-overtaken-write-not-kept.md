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

**Cost.** Such a race costs its partition a change of epoch. Where the seats cannot trace the write, as those of 0.5 cannot, it gets 503 as it did in that release.

**Tests.** `TestAPlainWriteThatOneSeatHasIsNotAcknowledgedUntilMostKeepIt`. `TestNoHistoryIsWrong` has the demand again, and held on 100,000 seeds.
