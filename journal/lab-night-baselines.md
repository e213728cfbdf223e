Packages: lab. Release: 0.5. Status: replaced by [today's figures](../docs/figures).

# The whole night on release 0.4

These are the figures of 8f9785b that the work on the index, the copies, whole jobs and the wait starts from. [How the lab plays the whole night](lab-whole-night.md) explains the conditions.

```sh
keyroute-lab run workloads/NAME.json --keyroute KEYROUTE-0.4 --dir /dev/shm --scale 0.1     # plain
keyroute-lab run ... --full-store --disks --room --no-audit                                 # full
```

Each figure is one run, with the file's seed, on a quiet machine with 32 cores and 128 GB. A plain run on 12 or 14 cores went beside a full one on the rest.
Every run in the first two tables was valid, and every reply passed the check of histories. Hosts were audited, with no violation, only in the rows marked *.

**The size.** A tenth is 80 laptops in 30 homes, with 5 million records in about 100 partitions, and 690,000 in the largest bucket. It took up to 61 GB for the disks' images and left as little as 13 GB free, so a full store goes little further on this machine.
Under 40 homes a partition has five seats, and not seven or thirteen, so these rows overstate the index's misses at the full size. A quarter is 200 laptops in 75 homes. It used up to 93% of 14 cores, so all 32 would hold a larger plain run, which was not tried.

## Requests

| Workload | Store | Scale | On time, % | Ceiling | By bytes | Worst 10 s | p50 / p99, ms | Requests | No quorum | Copies asleep | Late | Cut |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `town-evening` | plain | 0.25 | 99.91 | 99.99 | 99.05 | 99.7 | 102 / 598 | 180,018 | 0 | 75 | 85 | 0 |
| | plain* | 0.1 | 99.98 | 99.98 | 99.48 | 99.8 | 92 / 469 | 72,090 | 0 | 16 | 1 | 1 |
| | full | 0.1 | 99.93 | 99.99 | 99.05 | 99.7 | 121 / 990 | 72,090 | 0 | 11 | 42 | 0 |
| `long-night` | plain | 0.25 | 94.66 | 98.91 | 91.77 | 90.0 | 106 / 976 | 42,842 | 1,625 | 489 | 173 | 0 |
| | plain* | 0.1 | 97.66 | 97.95 | 91.75 | 94.1 | 96 / 714 | 17,155 | 1 | 373 | 28 | 0 |
| | full | 0.1 | 73.65 | 98.33 | 62.73 | 50.3 | 164 / 3,477 | 17,155 | 3,658 | 218 | 645 | 0 |
| The same, `--nights 3 --day 40s` | plain | 0.1 | 97.06 | 97.33 | 88.35 | 92.1 | 97 / 641 | 17,155 | 21 | 470 | 14 | 0 |
| `power-cut` | plain | 0.1 | 68.39 | 99.98 | 66.86 | 40.1 | 108 / 1,559 | 35,523 | 11,018 | 1 | 206 | 3 |
| | full | 0.1 | 66.09 | 99.64 | 59.22 | 33.3 | 140 / 3,360 | 35,523 | 11,417 | 7 | 623 | 0 |
| `hot-bucket` | plain* | 0.1 | 99.68 | 99.70 | 99.21 | 98.9 | 94 / 529 | 97,280 | 0 | 294 | 18 | 0 |
| | full | 0.1 | 32.62 | 99.46 | 33.58 | 17.3 | 114 / 6,294 | 97,280 | 63,939 | 61 | 1,545 | 0 |
| `restore-evening`, its streams | plain* | 0.1 | 99.97 | 100 | 100 | 98.3 | 99 / 502 | 13,288 | 0 | 0 | 4 | 0 |
| | full | 0.1 | 99.65 | 100 | 99.45 | 95.9 | 110 / 1,123 | 13,288 | 3 | 0 | 44 | 0 |

The ceiling is that of the copies where 0.4 put them. It knows only preloaded objects that nothing overwrites, so it is too high where other objects' copies slept.

- **The evening holds, and its waits grow.** With the full store a preview's median goes from 119 to 195 ms, and a small PUT's from 282 to 951. The disks were a quarter busy, and the busiest 55%.
- **The night does not hold.** With the full store a fifth of its requests find no quorum, and 5.6 bytes are sent for each object byte, against 2.1.
- **The hot bucket stops.** With 98,000 more keys, on slow disks, 17% of its reads and 0.2% of its writes were on time. The other buckets stayed above 99%. The store and the disks were not tried apart, so the cause is not known. At this scale the bucket gets a tenth of its rate.
- **`power-cut` is a matter of seats.** An earlier run at a fifth of the size, with seven seats, scored 95.6%. Compare it only at one scale.
- **Plain `long-night` is worse at a quarter than at a tenth**, for lack of quorums. That was not traced, and its cores came close to the limit.

## Jobs

| Jobs, at a tenth | How many | Plain: finished, on time, median | Full | Misses, plain; full |
|---|---|---|---|---|
| Restore of 168 MB | 17 | 100%, 88%, 29 s | 100%, 94%, 31 s | 2 late; 1 late |
| First backup of 84 MB | 6 | 100%, 100%, 34 s | 100%, 100%, 50 s | |
| Film | 5 | 100%, 80% | 100%, 100% | 1 late |
| Album of 50 | 37 | 100%, 100%, 1.7 s | 100%, 100%, 2.3 s | |
| Album in `hot-bucket` | 20 | 70%, 70%, 2.0 s | 10%, 0%, 8.7 s | 6 with copies asleep; 18 with no quorum, 2 late |

In plain `hot-bucket`, 99.68% of requests were on time while three albums in ten had a hole. In plain `long-night` at a tenth, 30% of the film's requests were.

## Real clients

`keyroute-lab waits workloads/member-lines.json --together 3 --beside GARAGE`, with Garage 2.2. This ran on four cores of a busy machine, and `waits` does not judge validity. Three members shared the hosts' lines, and tests shared the cores during Garage's part. Times are in seconds.

| Wait | 0.4 | Limit | Garage |
|---|---|---|---|
| 300 MB up at 20 Mbit/s: aws; rclone | 140; 139 | 128 | no object after 212; 382 |
| 300 MB down at 100 Mbit/s: aws; rclone | 67; 67 | 26 | not run; 30 |
| 300 MB up at 100 and 1,000 Mbit/s | 145, 200 | 26, 6.2 | 79, 13 |
| 300 MB down at 500 and 1,000 Mbit/s | 71, 52 | 6.2 | 21, 21 |
| `aws s3 mv` of it; rclone's copy to another bucket | 140; 168 | 0.08 | not run; 3.1 |
| A film's first byte | 0.41 | 0.08 | not run |
| 5,000 files up: rclone; aws | 133; 100 | 20 | unfinished after 420; 295 |
| A sync with no change: rclone; aws | 37; 2.9 | 0.25 | not run; 7.8 |
| 5,000 files down: rclone; aws | 40; 50 | 4.2 | not run; 133 |
| rclone's move of 100; its delete of all | 5.4; 72 | 0.08; 0.25 | not run |
| DeleteObjects of 5,000 | 21 | 0.25 | unfinished after 420 |
| restic, 204 MB: backup, again, restore | 94, 1.5, 21 | 87, 0.08, 18 | 261, 1.6, 22 |
| Behind a symmetric NAT, 100 MB: up, down | 49, 21 | 43, 8.6 | no object after 230, with no NAT |

"Not run" means that the upload before it had failed. Twice Garage's upload by aws ended with status 0 and no object, which was not traced.

## Later runs, on several machines

Each is one run with the file's seed, on one to four virtual machines of 8 cores. All were valid but the last. Hosts were audited in the rows marked *.

| Workload | Conditions | Scale | On time, % | Ceiling | By bytes | Worst 10 s | p50 / p99, ms | Requests | No quorum | Copies asleep | Late | Others |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `long-night` | full*, `--nights 3 --day 40s` | 0.1 | 71.64 | 97.82 | 59.54 | 49.2 | 176 / 5,938 | 17,155 | 3,377 | 301 | 1,186 | 1 |
| | plain, `--nights 3` at the workload's pace | 0.05 | 99.50 | 99.64 | 97.67 | 97.4 | 100 / 687 | 8,577 | 0 | 38 | 5 | 0 |
| `power-cut` | plain | 0.25 | 98.16 | 99.91 | 96.84 | 91.1 | 103 / 825 | 88,863 | 1,246 | 93 | 295 | 2 |
| `hot-bucket` | plain | 0.25 | 40.74 | 99.25 | 40.53 | 18.7 | 121 / 1,639 | 243,131 | 141,519 | 214 | 2,351 | 0 |
| | the store alone | 0.1 | 99.52 | 99.59 | 98.80 | 98.3 | 101 / 611 | 97,280 | 0 | 403 | 65 | 0 |
| | the disks alone | 0.1 | 99.03 | 99.52 | 98.38 | 96.8 | 103 / 1,680 | 97,280 | 0 | 473 | 468 | 0 |
| `restore-evening` | plain | 0.25 | 99.90 | 100 | 99.78 | 99.4 | 83 / 446 | 34,145 | 0 | 23 | 10 | 0 |
| `long-night` | `--room` alone*; one machine's packets were late | 0.1 | 95.34 | 98.15 | 81.61 | 84.7 | 101 / 1,895 | 17,155 | 0 | 392 | 123 | 285 |

- **Earlier nights gain 0.4 nothing** with a full store. The audit of that run found no violation.
- **The hot bucket needs both the store and the disks to stop** at a tenth. At a quarter it stops with neither: its seats are then the busiest laptops, and all of them sleep.
- **`--room` refuses night writes on 0.4 too**, 284 of them, and one spare copy moved, which is a violation. So `full-night` is older than placement by habit.
- **Jobs at a quarter**, finished and on time: 41 restores, 100 and 76%; 12 first backups, 100 and 100%; 19 films, 89 and 74%; 94 albums, 89 and 89%. Those that did not finish had copies asleep.

## What is missing

Further seeds, and earlier nights at the workload's pace above a twentieth. An earlier run of those, on starved cores, scored 81.65%.
