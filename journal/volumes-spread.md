Packages: block. Release: 0.5. Status: replaced by [stripes](stripes.md).

# A large object on several volumes

## Problem

An object lay on [one volume](volumes-striping.md): three uplinks by day, and one by night. So no member got over 57 Mbit/s, and large reads were three quarters of the night's late answers.
A usual uplink carries 18.7 Mbit/s. 300 MB in 28 s therefore needs five of them, and in 9 s fifteen. But every further volume is another way for a restore to fail.

## How wide a backup may be

This is the model of [parity](parity-by-hosts.md), with habits, after six months: one seed and 60 nights. The changes to it were not kept.

| A backup's volumes | Restores at 30% / 50% / two thirds by habit | 300 MB down at best |
|---|---|---|
| 1 | 99.6 / 90.2 / 98.1% | 43 s |
| **2** | 99.4 / 82.4 / 96.8% | 21 s |
| 4 | 98.8 / 69.0 / 93.6% | 11 s |
| 8 | 98.0 / 49.2 / 89.7% | 6 s |

Each stripe had one steady bearer in these runs. That gained only 0.3 points by habit, and one and a half gained 0.5, so it was not built.

**I found no design that has both.** The nearest is eight volumes whose stripes hold no others. Exact sums give it 99.7 / 86.5%, with 24 uplinks. But it has 80 / 34% wherever parity is missing:
for half a day after each backup, and in the lab's mixed stores, whose budget does not reach the packs. It was not built.
So a private object uses the two volumes that its backup has anyway, and only shared ones go wider. One volume would meet two of the three aims for restores, and halve their speed.

## Reads, in the model of a city

`go test ./internal/block/read -run City -city 4 -v`, and `-city-width 1` for one volume. It has no downlinks, no reading ahead and no spare copies of popular objects, so its film is worse than the lab's.
Each row adds to the one before. The first has two seeds, and the rest four.

| On time at night, % | All | Photos | Clips | Film |
|---|---|---|---|---|
| One volume | 97.0 | 70 | 96 | 12 |
| The film on eight, photos on two | 99.26 | 87 | 94 | 84 |
| Photos on three (four gave 94) | 99.27 | 92 | 93 | 84 |
| Fewer declines, and all of a block ordered at once from its only source | 99.34 | 92 | 94 | 86 |
| Writers pass over lines under 11 Mbit/s (imitated in the model) | 99.76 | 99 | 97 | 95 |

The lab cannot confirm the last row, as it loads its data before it shapes the lines.

**A clip in 300 ms is out of the planner's reach.** On the town's evening its median was 475 ms, and a preview's 130. Longer blind queues, cheaper relays, dearer overtaking and more slack all left it between 449 and 501.
I expected the 128 ms of declines to come back, and got 8: the read waits in the same queue either way. Two and a half idle uplinks would take 230 ms, and they are about half busy.

**Why parity made answers late.** A photo's blocks were all dark together, so 20 MB were fetched, and only after the read of the copies had given up. The median of a rebuilt photo was 2.2 s.
Spreading by itself made that 1.4 s, and starting as soon as the spare hosts have answered 1.1 s. Each figure rests on 31 to 47 reads.

## Writes

These are single runs of 300 MB on four cores of a busy machine. [The figures](#three-fresh-seeds) have three seeds that I had not tuned to, and are worse.

| Up at 100 Mbit/s, s | aws | rclone | One PUT |
|---|---|---|---|
| Two volumes, and windows that follow the line | 52 | 52 | 53 |
| The line also sends the copies that holders have no room for, and its limit no longer collapses | 40 | 38 | 35 |

Four of the six holders were in direct reach, so the floor is 29 s. The first seconds, in which three limits grow, and the wait for the slowest volume are most of the rest.
The pacer's backlog jumped between 25 ms and 7 s at a gigabit, so the writer times its own blocks instead. Windows of 64 blocks took a gateway to 166 MB, and those that were kept take 137.

## Three fresh seeds

The aws cli and 300 MB among 30 laptops, in seconds: the median and range of seeds 901 to 903, on three cores of a VM with AMD EPYC. "One volume" is `1dbbcbb2`, which placed objects as 0.4 did.
Each download begins a second after its upload, while third copies are still being made.

```sh
sudo bin/keyroute-lab waits workloads/member-lines.json --seed 901 --dir /dev/shm \
  --tracks fast,gigabit,shared --tasks 'share,aws up,aws down,first'
```

| Wait, with the member's line in Mbit/s | One volume | Spread | Limit | Aim |
|---|---|---|---|---|
| Up at 100, private | 96 (92-96) | 44 (42-48) | 26 | 32: **missed** |
| Up at 100, shared | 99 (96-129) | 41 (38-41) | 26 | 32: **missed** |
| Up at 1,000, private | 111 (97-115) | 26 (21-29) | 6.2 | 12: **missed** |
| Down at 500, private | 48 (46-48) | 30 (29-35) | 6.2 | 9: **missed** |
| Down at 500, shared | 47 (46-50) | 27 (13-28) | 6.2 | 9: **missed** |
| Down at 1,000, private | 53 (46-60) | 36 (35-39) | 6.2 | |
| A shared film's first byte | 0.23 (0.23-0.67) | 0.07 (0.06-0.07) | 0.08 | 0.13 |
| A seek's first byte | 0.15 (0.12-0.21) | 0.07 (0.06-0.07) | 0.08 | |
| A seek's first MB | 0.62 (0.57-0.70) | 0.63 (0.47-0.67) | | |

The limit of a first byte is two round trips. A gateway that remembers the record overlaps them.

## In the lab

Three seeds in turn, `1dbbcbb2` against the first version: `long-night --scale 0.12 --nights 3 --day 40s --duration 130s --no-audit` and `evening-peak --scale 0.1 --duration 200s`.
None had a violation. The runs with a star were cut off after their requests by my time limit, and count as invalid.

| | One volume | Spread |
|---|---|---|
| Night, on time | 99.91, 99.80, 99.91% | 99.97, 99.88, 99.96% |
| By bytes | 98.2, 96.8, 99.2% | 99.9, 98.9, 99.6% |
| Late photos, of 87 | 11 | 3 |
| Evening, on time | 99.99, 99.98, 99.94%* | 99.92*, 99.98, 99.99%* |
| Missed photos, of about 360 | 1 | 5 |

**Spreading photos cost the evening.** I had counted on parity, but four of the five had a block asleep. So objects of up to 24 MiB are now spread only where habits are known. That version was not run again.

## What I got wrong

- A large read could join a queue of 300 ms unasked, and took the last holder to answer for its only source. Both let it begin where overload should have refused it, in a third of a test's runs.
  The first is gone, though the figures above still had it.
- A film's first block came in eight growing pieces, and a seek's first MB in 0.28 s in one run. But the cache joins only pieces that touch, so the most wanted block could seldom have been lent whole. It now comes in two.
