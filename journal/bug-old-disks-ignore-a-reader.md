Packages: index. Release: 0.7. Status: open.

# Old disks undid a write that only a reading guest had seen

**Fixed [in part](last-fixes-checked.md). Found** by [a second party](index-checked.md), in simulation. Every laptop was put back from an image while the writer's device was off. A guest who may only read had seen the later version, and said so. Other devices still got the old one.

**Cause.** Marks are unsigned. Seats went by them only where the device may write, as any reader could otherwise stop a bucket with a stamp that it has made up.

| Option | Verdict |
|---|---|
| Go by a reader's word | Any member could stop a bucket that is shared with all, at any time. |
| Go by it for a bounded time | The old version would be served afterwards. |
| Seats sign their answers to guests | It proves that a majority had the record, but takes a new format, and a signature in each read. |
| **The guest shows the record itself** | Chosen. It bears its writer's signature and two seats' endorsements. The call and the file are those that a writing guest had for its grant. |
| It keeps only the 24 latest writes, as disks that go back lose the latest first | Built, and dropped. A guest that returned late read 24 of the old disks' new writes first. Keeping the last of each epoch mended that, but not a lost write whose successors had all been written again. |
| It keeps only records that are under 30 generations old | An image can be older than that. |

**Fix.** A guest keeps each bucket's policy, and the record behind each mark. A change of seats asks for the first one that it lacks in each bucket.
It takes that as proof if it is endorsed, no tombstone after it can have expired, and the bucket lets that member in.

**Bounds.** The records take up to 16 MiB, and the least recently read go first, as marks do. A record from before level 4 has no endorsement, and proves nothing. Below that level no epoch lists any objection.

**Cost.** That memory, and a write of as much in each minute in which a guest has read a new record. Neither was measured under load.
An altered reader that has fetched a failed write from a single seat can stop the bucket, until the owner takes its grant away or it is expelled. A guest who may write could do that already, with no record.

**Tests.** `TestOldDisksUndoNoWriteThatAReadingGuestHasSeen`, `TestAReaderKeepsItsProofOfOldDisksWhileItReadsTheirNewWrites`, `TestAReaderProvesALossInEachOfAPartitionsBuckets`, `TestAReaderStopsNoBucketWithARecordThatWasNeverLost`, `TestAnOwnerEndsAReadersProvenObjectionByShuttingItOut`. All are simulated.
It was also played once on real processes, with four laptops. In 90 s the owner read the old version 87 times before the fix. After it, every read was refused and named the guest's device.
