Packages: index. Release: 0.4. Status: current.

# One lying seat of five stopped a partition

**Found by** a model reviewer of the index, on a virtual clock.

**How it showed.** One altered seat stopped reads, writes, changes of policy or changes of seats, for as long as it liked.

| The seat | Cause | Fix |
|---|---|---|
| named a version that it could not show | A read took the highest version among the first majority. | A repeated read does without such an answer (`client.go`). |
| promised a huge counter | A write took the highest counter. | It does without a counter that the others do not bear out (`write.go`). |
| said that a policy was outranked | One such answer failed the write. | It does without a refusal that the others do not bear out (`write.go`). |
| never ended its list of records | A proposer's copy had no deadline. | A copy ends after two minutes, and the change goes on without that seat (`copies/pull.go`, `moves/lag.go`). |

**Tests.** `internal/index/one_liar_test.go`, and `TestOneSeatWhoseCopyNeverEndsStopsNoPartition`. That one failed in 3 of 10 runs before, as another seat often takes the change over.
With the fix, the slowest of 200 runs took two minutes on the virtual clock.

**Cost.** Such a seat can still hold writes up for two minutes at each change.
