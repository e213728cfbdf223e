Packages: block. Release: 0.5. Status: current.

# The last trials for large reads and whole jobs

Large reads were most of the late requests at full size, and most of the clients' jobs [missed their aims](jobs-last-trials.md#figures-as-the-manual-once-gave-them).
**No trial gained time, and none was kept.** [The diff](jobs-last-trials.diff) has the even division and the waves. Its two tests were never run.

## Large reads

I expected that a large read leans on one holder. It does a little: it charges every other source the usual queue, and drops stripes of under six chunks.

`go test ./internal/block/read -run 'City$/rate=0.97' -city 4 -v` is the town's evening, and `rate=2.3` cold reads near capacity, on one seed.
One seed's score differs by up to 0.02 between runs.

| On time, % | Seeds 1 and 2 | Mean of four seeds | Near capacity | A preview's p99 there, ms |
|---|---|---|---|---|
| Unchanged | 99.95, 99.87 | 99.90 | 99.93 | 731 |
| A large read is divided evenly | 99.96, 99.91 | 99.91 | 99.90 | 756 |
| Pulls of 11 chunks, which previews overtake less | 99.96, 99.90 | | | |
| Both | 99.96, 99.89 | 99.91 | 99.79 | 814 |
| Both, and a lone read orders only as its bytes come | 99.95, 99.89 | | | |
| Relays cost a large read nothing | 99.94, 99.90 | | | |
| Overtaking costs three times as much | 99.95, 99.90 | | | |

The first two seeds looked like a gain for every change, because the unchanged run was unlucky. Repeated, it got 99.89.
Photos' p99 stayed between 3 and 5 s throughout. The likely cause is a photo whose only awake holder has a slow line, which no plan can help; I did not trace that.
A run in the lab, on three cores, was invalid for lack of processor time.

## Writes that go alone

A job's writes come in waves. Each lull earns a new burst of lone writes, which cost far more bytes than batched ones. The trial counts the writes that share a round against the burst too.
Each cell is one run on three or four cores.

| | Unchanged | Trial |
|---|---|---|
| 5,000 empty PUTs, 64 at once: how many went alone | 654 | 53 |
| Their seconds, and MB sent | 20.6; 20.2 | 25.8; 8.5 |
| Emptying that bucket, which the trial should not touch | 11.1; 12.2 | 19.1; 17.5 |
| 3,000 files up by rclone | 35.0; 62.0 | 34.9; 61.3 |
| Those files down | 7.5; 2.7 | 8.1; 2.2 |

It saves bytes, but a client with a fixed number of requests under way waits for round trips, and each batch adds to those.

## A small save behind large ones

Under overload, the outside checker saw two PUTs of under 20 KB take 82 s. A small block that found its own room full joined the large blocks' queue, and never looked at that room again.
It now does. In the test its wait fell from 60 s to 1 s. The checker's scene was not replayed for this, so the cause is only likely.

## What stops each job

| Missed | What stands between | Known by |
|---|---|---|
| Down at 500 Mbit/s | Six uplinks need 21 s. More volumes would cost restores. | Arithmetic; a later download takes 23 to 24 s |
| Down at 100, just after the upload | The same uplinks are still making third copies. | A later download's median meets the aim |
| Up at 100 and 1,000 | Holders out of direct reach get their copies at 20 Mbit/s, and windows are bounded by memory. | [Earlier runs](volumes-spread.md#writes) |
| The aws cli's copy | The cli itself, which then copies 36 parts ten at a time. | Its `mb` alone takes 1.1 s |
| DeleteObjects, and emptying | The client waits for each page. Each of nine seats also spent about 0.7 ms of processor time on a key. | One sample, on four full cores |
| Small files up | The member sends over two bytes for each, which alone takes 40 s. | The table above |
| Small files down, and a sync | rclone makes a request for each file, 64 or 128 at a time. That is at least 4 and 2 s. | Arithmetic; the rest is not traced |

Why `aws s3 sync` up, empty PUTs and a guest's LIST are slower than in 0.4 was not traced. More seats, and the wait for a batch, are the suspects.

## Earlier figures of crowds and cold reads

`keyroute-lab run workloads/NAME.json`, on Linux VMs of AMD EPYC, before the fixes of 0.4. The first three had their disks in memory. They were not measured again.

| Workload | What it tries | On time | Aim |
|---|---|---|---|
| `poor-crowd` | 120 viewers of one film, on lossy lines | 99.8-99.9% | 99.5% |
| `busiest-close` | The same, and the film's three holders close | 99.5-99.9%; 97.4-99.7% in the worst 10 s | 97% |
| `odd-ranges` | Ranges of 1 to 3 MB with 1% loss | 98.9-100% | 98% |
| `cold-photos` | A store of 1 to 6 MB photos, while 30% of lids close | 98.9% | 99.3%: **missed** |
| `cold-ranges` | The same, with ranges of large files | 99.0% | 99.3%: **missed** |

Each figure is one run, and a range is three seeds. Most misses of the last two have every copy asleep: when all objects are alike, there is disk for a fourth copy of only 72% of them.

## Figures as the manual once gave them

```sh
go build -o bin/ ./cmd/...
sudo SEED=697935 scripts/jobs bin/keyroute
```

Each group of jobs has a new cooperative of 30 laptops, all awake and otherwise idle. Their uplinks have 20 Mbit/s, and their disks are in memory.
The member has 20 Mbit/s up and 100 down, unless a row says otherwise. The aws cli 2.36 and rclone 1.73 use what `keyroute settings` prints.

Release 0.4 (`8f9785b`) and `a423a28a` ran in turn, with the random seeds 697935 to 697937, on an otherwise idle VM with 32 cores of AMD EPYC.
That build lacks [stripes](stripes.md#speed), and one later change to the order in which small blocks are sent. Every byte that came back was compared, and no job failed.
Thirteen cooperatives shared the cores, which were up to 98% busy in the first 50 s and up to 86% afterwards. That may have slowed the jobs with many keys.

Times are in seconds, one for each seed. The limit is the bytes on the member's line, or on all hosts' lines if those carry less, plus the round trips.
A **bold** aim is missed by the median.

### Large files

These are 300 MB, by the aws cli and in a private bucket, unless a row says otherwise. A download begins a second after its upload, or *later*, once the hosts have made their copies.

| Job | 0.4 | Today | Limit | Aim |
|---|---|---|---|---|
| `aws s3 mv` | 138, 136, 138 | 2.9, 3.2, 2.9 | 0.1 | 3 |
| Copy to another bucket | 140, 137, 136 | 4.1, 3.8, 3.9 | 0.1 | **3** |
| The same, by rclone | 130, 130, 130 | 3.1, 2.0, 2.2 | 0.1 | 3 |
| Down at 100 Mbit/s | 44, 44, 58 | 27.3, 28.5, 31.2 | 26 | **28** |
| The same, later | 43, 44, 43 | 27.4, 27.3, 28.6 | 26 | 28 |
| Down at 500 | 49, 54, 46 | 25, 32, 28 | 6.2 | **9** |
| The same, later | 44, 42, 44 | 23, 24, 24 | 6.2 | **9** |
| Down at 500, shared | 48, 47, 67 | 32, 31, 30 | 6.2 | **9** |
| Down at 1,000 | 57, 45, 47 | 31, 35, 25 | 6.2 | |
| 100 MB down, behind a symmetric NAT | 20, 17, 16 | 12.4, 15.2, 10.3 | 8.6 | 15 |
| Up at 20 | 139, 142, 139 | 134, 143, 136 | 128 | |
| Up at 100 | 96, 115, 82 | 35, 39, 40 | 26 | **32** |
| Up at 100, shared | 89, 145, 139 | 38, 40, 41 | 26 | **32** |
| Up at 1,000 | 121, 129, 101 | 24, 39, 22 | 6.2 | **12** |
| A film's first byte | 0.41, 0.51, 0.28 | 0.07, 0.07, 0.07 | 0.05 | 0.13 |
| A seek's first byte | 0.22, 0.28, 0.24 | 0.07, 0.07, 0.07 | 0.05 | |
| A seek's first MB | 0.52, 0.70, 0.60 | 0.57, 0.63, 0.67 | 0.13 | |
| A range of 1 MiB | 0.27, 0.28, 0.27 | 0.29, 0.23, 0.27 | 0.14 | |

The last four are medians of 9 or 15 requests. Such a file lies on two volumes, so that [restores finish while laptops sleep](volumes-spread.md). Their six uplinks need 21 s for it.

With stripes, `keyroute-lab run workloads/fast-line.json` fetched 2 GB at 500 Mbit/s in 42 s, and in 56 s with 30% asleep. It sent 300 MB at 100 Mbit/s in 33 s, which **misses** the aim of 29.
That is one run among 90 laptops. [Others](stripes.md#speed) took up to 59 s to send.

### Many small files

These are 5,000 files with 48 MB in all, unless a row says otherwise.

| Job | 0.4 | Today | Limit | Aim |
|---|---|---|---|---|
| rclone up | 114, 117, 122 | 39, 43, 40 | 21 | **28** |
| rclone down | 37, 37, 37 | 10.5, 11.4, 11.1 | 4.2 | **8** |
| rclone sync with no change | 29, 30, 34 | 5.8, 6.4, 7.2 | 0.3 | **3** |
| rclone delete | 58, 60, 68 | 13, 14, 13 | 0.3 | |
| `aws s3 sync` up | 113, 122, 115 | 124, 130, 126 | 21 | |
| `aws s3 sync` down | 49, 48, 50 | 43, 45, 45 | 4.2 | |
| `aws s3 sync` with no change | 3.4, 3.1, 3.2 | 2.8, 2.9, 3.1 | 0.3 | |
| DeleteObjects | 20, 21, 18 | 4.6, 4.4, 4.5 | 0.3 | **3** |
| 20,000 empty objects, 64 PUTs at once | 54, 56, 54 | 75, 78, 79 | | |
| Emptying that bucket by LIST and DeleteObjects | 75, 76, 71 | 26, 25, 26 | 0.9 | |
| A guest's LIST of 100 keys, median of 15 | 0.053, 0.055, 0.058 | 0.068, 0.069, 0.064 | 0.05 | |
| A PUT of 140 KB on empty spinning disks, median of 31 | 0.45, 0.45, 0.46 | 0.33, 0.33, 0.34 | 0.15 | |

**Three jobs are slower than in 0.4**: `aws s3 sync` up, the PUTs of empty objects, and a guest's LIST.

A million keys were not timed. At the pace of 20,000, emptying them would take 1,300 s, against 3,700 in 0.4, and **miss** the aim of 600.
[The journal](jobs-last-trials.md) says what stands between each job and its aim. Single requests under load are in peak.md.
