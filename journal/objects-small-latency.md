Packages: object. Release: 0.3. Status: current.

# The last round trips of a small GET and PUT

Pairs are p50 / p99 in ms. This follows [pulling first](reader-pull-first.md) and [a small PUT](volumes-small-put.md).

## A GET that knows where to fetch

At `4b2991f` a preview took 193 ms if the gateway had to wait for a seat to name its location, and 138 if it remembered the record.

| Way to know in advance | Outcome |
|---|---|
| Derive the volume from the name | Not built. A writer could no longer pass over sleeping or full holders, and the content key would still be unknown. |
| **Put the location and key in the listing** | `b7ef87b`. It adds about 50 bytes to each small object's entry. |

Most programs list before they fetch. For those that do not, a gateway reads a small bucket's listing after two GETs, within 4% of the bytes that it fetches.
In a full-size evening (`7aeadd9`, which waited for three GETs) all listings together were 0.9% of the uplinks' bytes. Buckets of over 2,048 names gain only where a client lists them.

## A small PUT's tail

Each step was timed in `evening-peak` at `--scale 0.07`, with four times the small PUTs and lids closing. The block took 243 / 785, the commit 85 / 283, and the reservation never held a PUT up.
The slow PUTs were those whose block was sent once and passed on: a third of all, with medians of 475 to 527 ms against 302.
Each later trial drew its variant for each PUT within one run, so that all met the same load. Groups are of 20 to 280 PUTs, so the tables give p50 / p90.

| Second holder needs a relay | PUT |
|---|---|
| First run: ask that holder for room, then send once | 475 / 837 |
| No question; send once | 387 / 678 |
| **No question; send twice** | 366 / 520 |
| The same, and a third copy once the two are 100 ms late | 396 / 568 |

The third copy gained nothing where both holders were direct either (263 / 396 against 263 / 371), and was dropped. It was never committed.

| The member's line has a queue of over 20 ms | PUT |
|---|---|
| Send once | 496 / 1,000 |
| **Send twice if the queue is under 150 ms** | 316 / 481, and 732 for the fifth that still went once |

150 ms is less than passing a block on adds. Below it, a client that keeps a fixed number of PUTs going should therefore finish sooner with two copies, and above it the line carries each block once.

With half the PUTs on the new rule, that run's small PUTs took 283 to 296 / 842 to 858. The tail is holders that stall or sleep during the
transfer, commits that meet a change of seats, and objects of over 400 KB. The lids of that run closed three times as fast as the workload's.

## At full size

| `evening-peak`, one run each | A preview | A small PUT |
|---|---|---|
| `4b2991f`, 150 s | 188 / 471 | 289 / 863 |
| `f63a64e`, 360 s, with all of the above | 148 / 451 | 286 to 297 / 674 to 707 |
| Target | 150 / 400 | 300 / 700 |

The second has others' changes too, and its lids close more slowly. **The preview's p99 misses.** At small scale its tail was gateways behind symmetric NATs (814 ms, against 468 behind port-restricted ones)
and previews of over 200 KB. Knowing the location helps neither much.

## Staying with one volume

`write/recent.go` had [shown no gain of its own](volumes-small-put.md#first-contacts) between separate runs. So half of 30 gateways went without it in one run, among 120 idle laptops, each with a PUT every 10 s.

| Median PUT, in two random halves of the PUTs | Both holders direct | One relayed |
|---|---|---|
| A new volume each time (151 PUTs) | 257, 267 | 376, 339 |
| **Staying** (115) | 231, 220 | 305, 279 |

It saves about 35 ms, and stays. The gateways in the two rows differ, and so do their lines.

## Real clients

300 files of 20 KB, twice each, through a gateway behind NAT among 24 laptops. The old and the new lab ran side by side on four cores. New is main with none of the PUT changes above.

| Seconds | Up, a12b2de | Up, new | Down, a12b2de | Down, new |
|---|---|---|---|---|
| aws cli | 18.3, 10.6 | 17.8, 10.1 | 8.9, 9.2 | 6.8, 6.9 |
| rclone | 19.4, 18.8 | 15.9, 14.5 | 9.6, 9.2 | 5.7, 5.5 |
| restic | 5.7, 5.7 | 5.3, 5.2 | 5.5, 6.0 | 3.9, 3.8 |

Downloads are a quarter to two fifths quicker. Uploads gain little. Objects this small had only the question to lose, and rclone's 200 ms a file is about three round trips.
The aws cli's first run was 8 s slower on both builds, which suggests that its own start and the shared cores bound it.

## Overwrites

`overwrites.json` needed no change of its own once listings and the reader had been replaced: 99.82, 100 and 99.82% on three seeds, and 100, 99.96 and 99.96% at `906ceda` on idle machines.
In the first run, all five misses were readers of one 4 MB version within 1.3 s, who shared its few holders' uplinks.

## Figures as the manual once gave them

Only "Five million keys" was measured on 0.5. The rest is from before 0.4, with four cores of an AMD EPYC for each lab.

### Overwrites read at once

`keyroute-lab run workloads/overwrites.json --seed N`: 99.82, 100 and 99.82% on time. The misses were reads of large objects.

### Many small files

```sh
go test -c -o bin/e2e.test ./e2e
sudo bin/keyroute-lab up workloads/evening-peak.json --scale 0.04 &
# Export AWS_ENDPOINT_URL, AWS_REGION and the keys from nodes.json. Then, in e2e/:
sudo -E nsenter --net=NAMESPACE ../bin/e2e.test -attach -test.run '^$' -test.bench Clients/small -test.benchtime 1x -test.count 2
```

| 300 files of 20 KB, default settings | Up | Down |
|---|---|---|
| aws cli | 10.1-17.8 s | 6.8-6.9 s |
| rclone | 14.5-15.9 s | 5.5-5.7 s |
| restic | 5.2-5.3 s | 3.8-3.9 s |

A second lab shared the cores. rclone moves four files at a time, and `--transfers` raises that.
