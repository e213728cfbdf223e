Packages: repair. Release: 0.7. Status: open.

# A thief could give hosts false bytes under the names of blocks of 0.4

**Fixed, but for [a wait](../docs/known-issues.md#other-holes).** One altered laptop can no longer plant false bytes while an honest one has the true ones. A tie is refused.

**Cause.** Such a block is signed only by its device. Hosts took whichever version came first, and then refused the other. So false copies could replace true ones as laptops were lost.

| Design | Verdict |
|---|---|
| Hosts keep both, and the reader picks | A thief can sign any number. It has the content key too, so only the ETag of the whole object tells them apart, and a reader would have to try every mix. |
| A rival is stored under a name made from its hash | Only 31 bits of a name are free, and the thief can match those. |
| Two homes countersign each block | Every header would be rewritten, and a last copy has no second home. |
| **A host takes the version that most homes show** | Built. If only one does, every laptop that holds or has held the volume must have answered. A removed laptop's word outweighs nobody's. |

**A tie is refused.** If either version were taken, the false one would have two homes half of the time, and the true one would then be refused everywhere. Revoking the altered laptop ends the tie.

**Cost.** A copy of such a block takes two or three small calls, and more if only one home shows it. A last copy waits until each of those laptops has been heard once, which can take a night.
Where honest hosts already have three different versions, `retire` now waits however many homes there are.

**A second pass.** False bytes were still taken while all true copies slept on former holders, and as spare copies. To wait for all former holders at once would never end, as some always sleep. So a host remembers who has answered, for each version of a block. Spare copies get the same check.

**Tests.** `TestAnAlteredLaptopPlantsNoFalseBytesUnderAnEarlierBlocksName`. Also `TestNoSpareCopyIsMadeOfAnEarlierBlocksFalseBytes` and `TestTheLastCopyOfAnEarlierBlockIsRepairedThoughTheLaptopsAreNeverAllAwake`.
