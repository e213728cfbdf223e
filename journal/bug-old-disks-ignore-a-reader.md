Packages: index. Release: 0.7. Status: current.

# Old disks undid a write that only a reading guest had seen

**Fixed. Found** by [a second party](index-checked.md), in simulation. Every laptop was put back from an image while the writer's device was off. A guest who may only read had seen the later version, and said so. Other devices still got the old one.

**Cause.** Marks are unsigned. Seats went by them only where the device may write, as any reader could otherwise stop a bucket with a stamp that it has made up.

| Option | Verdict |
|---|---|
| Go by a reader's word | Any member could stop a bucket that is shared with all, at any time. |
| Go by it for a bounded time | The old version would be served afterwards. |
| Seats sign their answers to guests | It proves that a majority had the record, but takes a new format, and a signature in each read. |
| **The guest shows the record itself** | Chosen. It bears its writer's signature and two seats' endorsements. The call and the file are those that a writing guest had for its grant. |
| Keep a record for each of the 16,384 marks | About 10 MB to write each minute, and no bound with large records. |

**Fix.** For each bucket, a guest keeps the policy and the 24 latest writes that it has read, as disks that go back lose the latest first. Seats take one as proof if they lack it, it is endorsed, it is too young for a tombstone after it to have expired, and the bucket lets that member in.

**A wrong guess:** that the latest writes are enough. A guest that returns late can read 24 of the old disks' new writes before it hears the summons. So it also keeps the last record of each of eight earlier epochs.

**What is left.** A reader's proof is bounded, as marks are. It fails if the seats have, or have overwritten, every record that it has kept, although they lack an earlier one that it has read. Records from before level 4 have no endorsement, and prove nothing.

**Cost.** A guest writes up to 33 records for each bucket, in each minute in which it has read a new one. An altered reader that has fetched a failed write from a single seat can stop the bucket, until the owner takes its grant away or it is expelled. A guest who may write could do that already, with no record.

**Tests.** `TestOldDisksUndoNoWriteThatAReadingGuestHasSeen`, `TestAReaderKeepsItsProofOfOldDisksWhileItReadsTheirNewWrites`, `TestAReaderStopsNoBucketWithARecordThatWasNeverLost`, `TestAnOwnerEndsAReadersProvenObjectionByShuttingItOut`. All are simulated.
