Packages: bucket. Release: 0.3. Status: current.

# A page should cost a page

Pairs are p50 / p99 in ms. Figures are one run each.

## The problem

At a12b2de a gateway downloaded a bucket's whole index before its first LIST, and then [followed it](index-listing-by-digest.md). For a million keys that took
13 s and 360 MB. With 400 gateways listing one bucket of 25,000 (`big-album`), the downloads swamped its seats, timed out and began again: 37.56% of all requests were on time.

Hosts must not learn names or their order, so they cannot sort. Someone who has the keys must, and must leave the result where others can fetch a part of it.

## Options

| Design | Outcome |
|---|---|
| Keep following, but ration and resume the downloads | Not built. 400 gateways would still each fetch and hold 25,000 names. It remains as the fallback for a bucket with no snapshot, two gateways at a time. |
| An order-preserving hash of names | Not built. It tells hosts the order. |
| A sealed, sorted snapshot in ordinary blocks, plus the changes since | Built, in `2f42865`. |
| **The same, with the snapshot's packs on the bucket's seats** | Chosen, in `afb7436`. |

The last two ran `crowded-bucket` with 6,000 keys and 400 previews, on four cores. `452b4dc` is `2f42865` without the trial.

| Packs are kept | LIST | On time | Busiest laptop | All uplinks |
|---|---|---|---|---|
| as blocks (`2f42865`) | 123 / 307 | 100% | 8.4% of a core | 812 MB |
| on the seats (`452b4dc`) | 128 / 398 | 100% | 8.9% | 810 MB |

Speed does not tell them apart. Blocks were expected to relieve the seats, but pages are little of a seat's work: 41 MB in a full-size `big-album` of 150 s.
The seats were kept for two reasons, neither of them measured. Seats move to awake laptops, while a pack's three holders can all be asleep, and a LIST needs several packs.
And the trial never deleted its blocks; doing so needs a record and a tombstone for each pack, which are themselves changes.
The price is that a writer sends each pack to every seat.

## A million keys

`TestAFreshGatewaysFirstPageCostsAboutAPage` runs whole hosts on simulated lines. A first page of 1,000 names took 0.23 s and 180 KB, and left 0.2 MB in memory. With 8,000 keys it took 0.22 to 0.33 s and 150 KB.
Its first run showed one page of 612 KB: a fetch that fell a few names short was followed by one four times as large. The second fetch now follows the rate so far.

A million records with no snapshot, as an earlier release leaves them, cost one gateway 14 s and then 594 MB of uploads to seven seats, in 264 s.

With real processes on one 8-core VM (`keyroute-lab run workloads/million-objects.json --no-audit`, at `906ceda`), a fresh gateway's first page took 185 ms, and later pages 44 ms at the median.
Gateways' memory peaked at 36 MB at the median and 56 MB at most. The fill ran at 455 objects a second, against about 1,300 at a12b2de.
It was bound by the seats' CPU, of which signatures took 24% and page checks 17%. Both have since been trimmed, and not measured again.

### A host at 485 MB

In that run the largest host peaked at 485 MB and the median at 58, where a12b2de stayed at 55. During the fill two of the five seats stood at 95 MB, and the others at 52.
The lab samples memory only from the warm-up on, so the 485 MB came during the LISTs.

The first guess was a read that kept bbolt's pages mapped. It was wrong. In a store of 300,000 records, lookups, the scrub and ordinary writes mapped at most 16 MB, the program included.
The fault was in large commits. A seat that misses snapshots gathers a mark for every write, without limit. When it took a newer snapshot, as a LIST prompts it to, it deleted all its marks in one commit.
A commit maps about 64 KiB for each page that it changes, and could give none up.

| One store with 300,000 marks, peak MB | Mapped before | After | Heap before | After |
|---|---|---|---|---|
| Dropping the snapshot | 235 | 14 | 62 | 20 |
| Changing 2,048 scattered marks | 107 | 14 | 29 | 32 |
| Changing 20,000 | 262 | 26 | 73 | 74 |

The heap was about 20 MB at rest. Now a snapshot is forgotten at once, and its marks go 4,096 to a commit before the next snapshot is taken.
Marks that must change together still do, and another goroutine gives up the pages of any commit that large while it runs.

The run took 37 minutes to fill and was not repeated, so this cause fits its figures but is not proved. One limit remains: a snapshot handed over with tens of thousands of marks takes tens of MB of heap for one commit.

## What went wrong

| Seen | Cause | Change |
|---|---|---|
| In a full-size evening, p99 rose from 0.6 s to over 4 s at 86 s, and CPU rose again 180 s later. There were twice as many listing rounds as LISTs. | The sweep for old uploads, hourly and so every 180 s in the lab. Every gateway listed each bucket that it had listed, twice, all at one moment. It was free while gateways followed buckets. | Only owners sweep what they listed, at random times (`e85210a`). |
| With 63 gateways filling one bucket, their looks took 14% of the seats' CPU. | Each fetched hundreds of changes, only to find that another had the turn. | One that was refused asks for the turn first. |
| A review | A snapshot was sealed under the key of the view that it began with, but could hold versions written after a guest's removal. | `e2adaf5` |
| A review | A stolen device's snapshot with the highest number outranked all others for good. | `ecb9dd4` |

## The seats of a much-read bucket

At full size `big-album` gave 99.936% at `4b2991f`, with 99.44% of LISTs on time and a seat at 17% of a core. At `7aeadd9` it gave 95.35%. Listings were the first suspect, and were not the cause.
Nearly all the misses fell in one change of the album's seats, during which writes were refused for 20 s. That is how long seats wait before they ask less of a proposal.

925 reads a second take 3 Mbit/s of each seat, and 5 after a change, when answers carry the new epoch. In a home with several busy laptops that can be a seat's whole part of the line.
Answers of one packet do not wait for the pacer, so the larger messages that change seats queue behind them.
A seat with over 150 calls a second whose answers queue now says so, and gateways ask it last (`846e451`).

| Simulated: 400 gateways, seats' parts of 2.5 to 6.7 Mbit/s, one seat sleeps | The change took | Worst second's p99 | A 2.5 Mbit/s seat sent |
|---|---|---|---|
| Before | 3.6 s | 1.1 s | 360 KB/s |
| Busy above a queue of 25 ms | 1.1 s | 0.7 s | 280 KB/s |
| **Above 75 ms** | 1.9 s | 0.7 s | 280 KB/s |

25 ms is within the queue that a busy home has anyway, so 75 was taken. The simulation never froze for 20 s, so it does not prove the cause.
A full-size run of 100 s without this change did not freeze either: 99.877% on time and 99.60% of LISTs, with the busiest seat at 27% of a core. Two misses in three had every copy asleep.
A LIST took 253 / 707 there. Most need four round trips, one of them for a root page of a few hundred bytes, which the head could carry.

An attempt to repeat the freeze with 94 processes on four cores collapsed for good at the first lids, and was at first blamed on the mesh. It did the same on lines of 4 and 10 Mbit/s,
with the processes using exactly four cores, and not with a twentieth of the reads. So it showed only that nodes which are starved of CPU do not recover while the load lasts.

**The seats remain the busiest laptops.** Every read needs four of one partition's seven seats. Asking only those, in turns, would leave 10% of a core, and slow every read.
Only spreading a bucket over partitions would do more, and that was not built.

## Figures as the manual once gave them

Only "Five million keys" was measured on 0.5. The rest is from before 0.4, with four cores of an AMD EPYC for each lab.

These were measured on 0.5, unless they say otherwise or name a later mechanism. A command that begins with `-run` is of `go test ./lab/indexsim -v -timeout 0`, which runs the real servers and clients on a virtual clock.

### A million keys in one bucket

Measured before 0.4, with real processes on one 8-core VM: `keyroute-lab run workloads/million-objects.json --no-audit`.

| Measure | Figure |
|---|---|
| A fresh gateway's first page | 185 ms |
| Later pages, p50 | 44 ms |
| Gateways' peak memory | 36 MB at the median, 56 MB at most |
| Hosts' peak memory | 58 MB at the median, 485 MB at most |
| Filling the bucket | 455 objects a second, bound by the seats' processors |

The last two rows predate fixes to their likely causes, and have not been measured again.

### A fresh gateway's first page

```sh
go test ./internal/gateway -run FirstPage -v -keys 1000000 -timeout 30m
```

Whole hosts and gateways run on a virtual clock, with 20 Mbit/s uplinks and round trips of 44 ms. The mesh is simulated, and CPU time does not count.
Five gateways each fetch 1,000 names.

| Keys in the bucket | Time | Bytes from the hosts | Memory kept |
|---|---|---|---|
| 8,000 | 0.22-0.33 s | 150 KB | 0.2 MB |
| 1,000,000 | 0.23 s | 180 KB | 0.2 MB |
