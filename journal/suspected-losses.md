Packages: index, repair. Release: 0.7. Status: current.

# Five suspicions of the second parties, played

The checks of [the blocks](blocks-checked-0.7.md) and [the index](index-checked.md) left these unplayed. Each test is simulated, and fails without its fix.

| Suspicion | What showed | The rule now | Test |
|---|---|---|---|
| "May be switched off" rests on most laptops | It was said after 65 s, while the only host that knew of a partition slept. The index was a stand-in there. | Each partition that may need the laptop must have a host's word: a ranked one if it rests there, and otherwise a fellow seat. | `TestMostHostsCannotSpeakForAPartitionThatTheyDoNotKnow`, `TestOnlyAHostThatWouldKnowSpeaksForARemovedLaptopsPartition` |
| Found beside it: a host spoke for an index that had not looked | It guessed that the index had called within a minute of repair. For a laptop that has been off, those calls are up to an hour apart. | The index asks the laptop before each such word. | `TestAHostWhoseIndexHasNotAskedARemovedLaptopDoesNotRelieveIt`, `TestAHostThatAsksARemovedLaptopKnowsAtOnceWhatRestsOnIt` |
| A file of bodies that cannot be opened is never mended | The seat went on counting, with no fault reported. After a restart the whole index stayed out of use. | It is damage, unless the system is short of handles or memory, or another program holds the file. | `TestDamageToALogCostsOnlyItsPartitionAndIsNeverTakenForAbsence` |
| The tests' images leave the bodies out | An image came back as damaged, with 32 of its 200 records. | They have them. | `TestAnImageWithBodiesInLogsIsOldAndNotDamaged` |
| One waiting reader makes every partition crowded | Four readers of a disk were enough. The effect on a slow gateway was not played. | A reader must have waited for 125 ms. That figure is reasoned, and not measured on a real disk. | `TestOnlyALongWaitForTheDiskIsAJam` |

A file that may not be read, as after a run with `sudo`, is not mended: its bodies are whole, and mending would erase them. The index is out of use until the mode is put right, and the laptop names the file. `TestALogThatMayNotBeReadIsReportedAndKept` shows that.

On real processes, two of six laptops were revoked, one of them while it was off. With the new rules they heard that they may be switched off 70 s after the revocation, and 110 s after the start.

## Uploads in parts starve under overload

**Not fixed.** It gives no wrong answer, and is part of `hot-bucket-overload`. Chains of requests were added to the burst of `TestAnOverloadedBucketShedsLoadAndRecovers`, at three times the capacity, with no retries. In one run, 3 of 20 single PUTs finished, 1 of 20 chains of four, and none of 20 chains of eight.

Each round can be refused, and a window knows nothing of the request behind a round. Letting a request keep its place would take an option through every call from `object` down to `quorum`.
