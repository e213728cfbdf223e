Packages: block. Release: 0.5. Status: current.

# The last trials for large reads and whole jobs

Large reads were most of the late requests at full size, and most of the clients' jobs [missed their aims](../docs/figures/jobs.md).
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
