Packages: index, object. Release: 0.5. Status: current.

# Seats keep what loses, and vouch for when it was written

## The problem

One access key wiped a backup and its bucket in 0.8 s, and `status` then said that the data was safe. `Tx.Merge` dropped the record that lost, and its blocks went two generations later.
The enemy is not only an S3 key. A stolen device has the member's key and can run any program, so nothing that a writer does or says can be relied on. [The manual](../docs/contributors/past.md) has the result.

## Where the loser goes

| Option | Why not |
|---|---|
| The gateway writes each version under its own name | A thief skips that, and it costs a round. |
| Beside the current record, in the same bucket | Every listing, snapshot and DeleteBucket would have to step over it. |
| Named by 8 bytes of the key and 8 of the stamp, so that a key's versions lie together | A thief chooses stamps, and so could take a victim's place. With a hash in those 8 bytes it takes 2^64 tries. And 100,000 versions of one key would share one digest range, which is scanned whole at each level. |
| **One bucket for each partition, named by the hash of the body** | Chosen. A table that each store works out for itself gives the order by key and stamp. That costs one more write for each kept record. |

## Since when it is kept

The first idea was to need no such time: a record is spent once its successor is 30 generations old. That is a pure function of the records, so every host agrees.
But the successor's generation is its writer's word wherever a record arrives by catching up. A thief with one lying seat could date an overwrite 31 generations back, and the next sweep would drop the victim.

So each seat notes its own epoch, and the later note wins. Seats of one epoch then agree in any order, which a property test checks against a model of sets. That left hosts without a seat.
One that wakes after three days would note a later time than the seats did, differ from them for a month, and copy from them every 15 s. So it notes nothing (`Tx.Follow`), and takes the seats' items.

## When a write was taken

| Option | Why not |
|---|---|
| The sealed date | It is the writer's. Even an access key moves it, by signing with a slow clock. |
| Each seat's own note | It is lost when the seats move, or else differs among them. |
| Each seat checks the writer's time against its own clock | One fast clock refuses every write, and no answer may rest on a clock. |
| **The median of the times that the seats sign with their promises** | Chosen. It adds no round. |

Three things had to be added. A ticket lasts a whole epoch, so a thief could get one in the morning and use it at night: its age now counts, by the clock of the seat that gave it.
Among three seats the median is of two, so the writer's own clock breaks the tie. And a write that follows the seats into a new epoch must keep its stamp, but may no longer fit its new ticket.
To refuse it would give concurrent writers a 503 at each change of seats, so it is signed again. Two bodies can then share a stamp, which reads already allowed for. A write ID that outlasts a new stamp will end that.

What is left is two minutes by which an altered gateway can backdate. Less would fail writes on slow disks.

## Failed writes

A seat cannot tell a failed write from an acknowledged one, and whether it came before or after the winner depends on order. So the winner says what it replaced.
At first that was to be the writer's word. A thief could then name no parent, and undo would take the victim for a failed write. So the seats sign the stamp that they hold, too.
A second body under the thief's own stamp got round that, and undo now takes the higher of the two parents.

A missing parent first meant "expired, so leave the object alone". A thief can arrange one for junk, by writing over a fleeting record. It now means that only if the write is 30 generations old, or the owner has let the past go.

## Ways round that were closed

| A stolen device could | Now |
|---|---|
| Raise the bucket's floor. Records over 30 generations old went at the next sweep. | The sweep keeps them. |
| Swap an object for one that reads the same but names no blocks, or says that it is fleeting, and wait 30 days | Such a record does not open. |
| Write a record that does not open, under a name that nobody knows. Every listing failed for good. | Undo writes a blank tombstone under the hash. |
| Fill the index, so that the undo has no room | Undos have room of their own, half of it for each device. The first version forgot the bucket's entry in the member's list. |
| With a lying proposer, show new seats the overwrite and not what it replaced | A voter has them read its lower records too. The first version lost the record in a test. |
| Show the owner's leave to forget again | It names an epoch that had ended before it was signed. A generation would have covered the rest of that day's deletions. |

One is open: with a lying seat, a thief can forge a record's time and parent (`forged-history`). That misleads an undo, and destroys nothing.

## Other choices

- **Blocks are looked for with the question that `status` asks.** To read a chunk of each would download a bucket of small objects whole, and a cache could answer for a block that is lost.
- **`status` samples.** Counters on the seats would need to be copied with them. Names are hashes, so 500 after a random one are a fair sample of any bucket. Counting deletions alone flagged restic's locks, so it counts objects that existed at one moment.
- **Settings.** They end with their bucket and leave no tombstone. The first version put them back only while the bucket was deleted, so an interrupted undo lost them. It now asks the list of buckets which life the time falls in.
- **Uploads that no record ever named are not kept.** Each aborted upload would hold disk for a month, with no remedy.

[The figures](index-history.md#figures-as-the-manual-once-gave-them) were a surprise in one row: a daily `restic prune --max-unused 0` keeps 17 times what is live.

`history forget` first said that uploads have the room at once. Among three homes two quotas are all of the disks, and on real processes they were still refused two minutes later.
The blocks must outlast any undo that has already read them, so it now says that this can take four days.

## What can be built on it

- A key's versions are read newest first, a page at a time, and a read of the current one never meets them.
- A kept item's stamp only rises, and `judge.spent` alone decides when it goes. A lock is one more condition there, which must come before the leave to forget.
- `Parent` is what a conditional write must name.

## Figures as the manual once gave them

These were recorded in `0b8e5bfb`.

### Disk

`scripts/history-cost` plays 30 days of backups against a demo of four laptops, with restic and rclone. The folder has 2,000 files of random bytes, about 240 MB.
Each day 1% of them are rewritten, 0.5% added and 0.25% deleted. restic keeps the last seven snapshots. Sizes count one copy, on day 30, in one run.

| Each day | Live | Kept | Kept for each live byte |
|---|---|---|---|
| `rclone sync` | 250 MB | 100 MB | 0.40 |
| `restic backup`, with one `prune` on the last day | 286 MB | 224 MB | 0.78 |
| `restic backup` and `prune` | 287 MB | 435 MB | 1.52 |
| The same, with `--max-unused 0` | 275 MB | 4,709 MB | 17.15 |

A prune rewrites whole packs to drop a few files from each, and the old packs are kept. So **leave `--max-unused` alone, and prune weekly or monthly.**
Live and kept bytes may take two quotas, so a daily prune like this one fits up to 79% of a quota. A file that is overwritten every night costs 30 times its size.

### Time

A demo of four laptops and a gateway ran on four cores of a machine that was busy with other work. The bucket had 10,000 objects of 100 bytes, all deleted. Each command ran once.

| Command | Took |
|---|---|
| `keyroute history BUCKET` | 3.0 s |
| `keyroute undo BUCKET --dry-run`, which looks for every block | 4.4 s |
| `keyroute undo`, for the 6,695 that an interrupted one had left | 24.5 s, with its plan |
| `keyroute status`, with four more buckets | 2.0 s |

Nothing has been measured over home uplinks. The index's figures have a bucket of a million.
