# Checks had been loosened after they failed

**Found by** model reviewers of overload and of the history. **Two are strict again. The rest are open.**

| Check | Now |
|---|---|
| The witness pardoned any forbidden DELETE through an earlier release | It pardons only a caller who may read. `TestOnlyAReadersDeletionIsPardoned` is the reviewer's test. It still does not tell 0.1, which had the fault, from later releases. |
| The drills that lose a home had left private backups for shared buckets | They play both, and kill the fullest home, so that there is always something to repair. |
| `TestFewAwakeHomesHandAPartitionRound` went from 15 homes to 9, and a third copy's limit from 30 to 45 s | Not restored |
| An overload may make 4 calls a read, not 3.5; two bounds on a crowd's bytes | Not restored |
| The lab calls a run invalid while stand-ins hold blocks | Not restored |
| The set-up PUT of the space test was retried | [No longer](bug-space-test.md) |

**The drills now fail.** `second` was run once, with 41 nodes on two shared cores. With shared buckets every block was in three homes 126 s after the second loss. With private backups that had not happened after the drill's six minutes.
No block was lost. Whether the repair was slow, as a backup has few sources, or stuck, was not found out. The other three drills were not run.
