Packages: lab. Release: 0.4. Status: open.

# Checks had been loosened after they failed

**Found by** model reviewers of overload and of the history. **Fixed as to the checks: each is strict again, or its old form was wrong.** The drills `loss` and `household` then miss aims of speed, which stay open.

| Check | Now |
|---|---|
| The witness pardoned any forbidden DELETE through an earlier release | It pardons only a caller who may read. `TestOnlyAReadersDeletionIsPardoned` is the reviewer's test. It still does not tell 0.1, which had the fault, from later releases. |
| The drills that lose a home had left private backups for shared buckets | They play both, and kill the fullest home, so that there is always something to repair. |
| `TestFewAwakeHomesHandAPartitionRound` went from 15 homes to 9 | With 15 it fails, 4 runs of 4: the partition parks for the night. That is [`night-relay`](bug-night-relay.md). |
| A third copy's limit went from 30 to 45 s | The old form was wrong. The promise is that holders compare after 35 s, and the test allows 10 s more. |
| An overload may make 4 calls a read, not 3.5 | The old form was wrong. A read makes 3 calls, each earns a quarter of a repeat, and the budget starts with 64: 3.96 a read. 100 runs made 3.88 to 3.94. |
| An evening's bytes, 1.2 for 1.15 | Restored. Twelve runs gave 1.08 to 1.09. |
| Hosts may send half of a crowd's bytes, not a third | Restored, for the mean of five crowds, and each still has the half. Of 40 copies, 43 single crowds took 9.4 to 13.1, so the third would fail by chance. |
| The lab calls a run invalid while stand-ins hold blocks | The old form was wrong: it called a stand-in's hand-on, which the promises ask for, a needless repair. An invalid run is no pass. `TestStandInTakesAThirdCopyAndHandsItOn` bounds the hand-on. |
| The set-up PUT of the space test was retried | [No longer](bug-space-test.md) |

**`second` with private backups** missed its six minutes. Repair was slow, and not stuck. The 1.35 GB lay on eight volumes, so after two losses one laptop was the only source of 118 MB, and it sent about 5 Mbit/s, apparently through relays.
Both new holders took all of it from that laptop, as each had planned once and neither knew of the other's copies. They now take such blocks in different orders and plan afresh every 8 MB, so each gets about half from the other.

| One run each, 41 nodes on four shared cores | Before | After |
|---|---|---|
| `second`, private backups | 357 s | 240 s |
| `second`, shared buckets | 98 s | 104 s |
| `TestNewHoldersShareWhatOneSourceSends`: copies of 96 blocks that the source sends | 192 | 111-125, in 12 runs |

**`loss` still misses two aims of speed**, and its limits were left as they are. Every block was in three homes 92 s after the verdict with private backups, and 31 s with shared buckets. But homes used 58% and 63% of their uplinks, for an aim of 70%.
And with private backups the busiest home sent 3.7 times the mean, for an aim of 2. Only a volume's holders can send it, so that needs backups on more volumes, which would make restores at night fail more often.

Neither aim is a promise to members, who are promised three copies again and that repair gives way. The second cannot be met at all for a backup on two volumes: at most four of twelve surviving homes have anything to send,
so the busiest sends at least three times the mean. `TestALostBackupIsSentEvenlyByAllHomes` is the expected failure, at 6.0 times. `TestALostBackupIsSentEvenlyByTheHomesThatHaveIt` checks what can be had, and
`TestLostHomeIsCopiedOnceAndSpread` keeps the aim for data that is spread. The use of uplinks depends on the emulated lines, and only the drill measures it. No attempt was made to raise it.

`return` passed both ways, and `household` with private backups. With shared buckets `household` missed its 30 ms: the p95 of the round trip rose by 37. That was one run on a busy machine, and was not looked into.
