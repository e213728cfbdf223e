Packages: index. Release: 0.5. Status: current.

# The jobs of a host's seats, split apart

`index/moves` had 3,500 lines on one struct, which embedded the whole host. One lock guarded a `duty` of 15 fields for each partition, and the scheduler, the proposer, the voter and the checks all wrote to it.
Nobody could say what one of them depended on.

The split followed those fields. Each has one writer, but for a few that cross.

| Fields | Went to |
|---|---|
| When the epoch began, who is blank or unsure, whether this host is a steward | `outlook` |
| Since when a change is wanted, the back-off, urgency | `watch` |
| When it froze, stalls, pardons, the last new generation | `reconfig` |
| When it was last compared, whether to announce it | `reconcile` |
| Partitions that seem to have stopped | `halts` |

The crossings became `reconfig.Scheduler`, of five methods. The plan had three packages. Beliefs needed a fourth, as all the others read them and the scheduler calls the proposer.
The proposer and the voter stay in one package, as they share the count of a duel's promises. The third is not called `sync`, which would hide the standard package.

No test changed but for names. The new packages still have no tests of their own: the scenarios in `internal/index` and the simulator cover them.

## One meaning for each word

| Word | Keeps | The other meaning is now |
|---|---|---|
| verdict | that a host is gone | the *outcome* of a bucket's closing |
| word | a keeper's | a seat's *testimony* on a record |
| doubt | of a record | a *ping* of a peer; a *lull* in a partition |
| floor | a bucket's | `seat.Fewest` |
| kept | history | `SurveyAny` and `FetchAny`, which read any copy |
