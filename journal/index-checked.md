Packages: index. Release: 0.7. Status: current.

# Rows, logs, even epochs and the summons, checked by a second party

The reviewer was a model that had written none of this code.

## Found and fixed

**A seat could say that a bucket was unchanged after a write.** A read is now cut off if its caller leaves while it waits for the disk, and the store goes on.
The cache of a bucket's changes took its new account, then read once more, and only then replaced its hash and stamps. A cut there left the old hash in place until the bucket's next write.
Linux mostly has that page cached and so does not wait, but macOS and Windows do. `TestAListingThatIsCutOffHidesNoWriteFromTheNext` failed ten times of ten. It shows one seat's answer, and no client's stale listing was staged.

**The records' bodies were in `index/logs/*.log`.** That is what people and cleaners delete to free a disk, and what backups leave out. The laptop then lost the records, and all of a bucket's keepers might do the same.
They are now `index/bodies/*.db`. `TestDeletingLogFilesCostsNoRecord` failed before.

## The limits

| Row | Verdict |
|---|---|
| `several-old-disks`, a guest who may only read | **Falls**, and is `old-disks-ignore-a-reader`. Its twin is a guest who makes a version up. But if seats signed what they answer to guests, a true mark would have a majority's signatures, and a false one would not. `TestOldDisksUndoNoWriteThatAReadingGuestHasSeen` shows the old answer in simulation. |
| The same, a device that is not heard for 8 s | Holds. Any wait that ends has that twin. |
| `one-liar-among-five` | **Falls**, and is an open bug. Four seats end it, and outlast the loss of one home. No promise has five homes outlast two: P31 speaks of a quarter of the homes, which is one. The proof also did not cover four homes that are awake under five seats. |
| `revocations-fill-a-partition`, `two-epochs-follow-one` | They are listed as open, and were not played. |

## Read, with nothing found

- The order of syncs between a log and the file, the deletion of emptied logs, mending, conversion, and the lists of uncounted uploads.
- `checkEndorsed`. It needs endorsements of this epoch, the sender's own tag and a time within the leeway. An endorser itself cannot go without pledges.
- `installEarly`. It needs a proven change, and a newcomer still counts only with the merged digest.
- The rule for twins in `copies/doubt.go` lets a liar call for a change of seats, as it could before.
- A rule's batches. Each delete still has its condition, its grounds, and a read of the rules that began after it asked.
- History by time, and the tables for signatures.

Two doubts remain. A seat whose readers wait for its disk calls every partition crowded, so a gateway on a slow line may hold itself back. And a log that cannot be opened, for any reason but its absence, is never mended.

## On real processes

The scenes' loads are spread over many partitions, and a log gets its file only at 256 KB. So some runs used a build with tails of 2 KB, logs that are stale from 12 KB, and tidying after 0.5 s.

`power-cuts`, with each build, and `rotten-disk` and `rise` gave no wrong answer and lost nothing. **None of them passed.** Three ran at once on three cores, which were saturated, and were asked for generations of 2 s.
The first three missed P35's 60 s, and four writes in `rotten-disk` outlasted their generations. `rise` reached level 4, and could not be played to its end with that setting. `old-disks` and `full-disk` were stopped before their verdicts.
No request in these runs was refused for overload.

They were then played two at a time, with their own generations and the small tails. A laptop that was looked at had 13 or 14 logs.

| Scene | Result |
|---|---|
| `power-cuts` | Held, in 9,249 requests. No laptop found its index damaged. With a home destroyed, service took 26 s to return. |
| `rise`, from 0.6 | Held, in 6,268 requests. |
| `old-disks` | No verdict, as a timeout of 400 s ended it. Seats had agreed four times, and three readings back had ended. |

## Changed tests

The three lists were read, and the changes to eleven files of `internal/index`. Those follow the new sizes, or are listed. None was mended.

- The overload test's share for writes, and two limits of time in the list of seats, are looser. Each is declared.
- `TestARottenSeatAddsUnderASecondToAStreamOfWrites` no longer times rot in a body.
- `indextest`'s images leave out the logs. One that is put back after a log has been deleted counts as damaged, and not as old.
