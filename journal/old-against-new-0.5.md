Packages: lab. Release: 0.5. Status: replaced by [today's figures](../docs/figures).

# 0.5 against 0.4

## The question for many machines

At the full size, on three seeds, does the finished 0.5 meet the aims of `evening-peak`, `town-evening`, `long-night` and `power-cut`, and is it better than 0.4?

[Single runs](night-full-size.md) are all there is so far, and 0.4 has never played the town whole. One machine of 32 cores holds a third of it, where a partition has fewer seats and a few buckets decide the score.
The smallest sets that gave valid runs were 14 machines of 8 cores for the first target, and about 22 for the second.

## A lower price for relays gains nothing

With [every member online](mesh-every-member.md#5000-members), reachable lines were 70% busy and symmetric ones 20%, so a lower price looked promising.
Both builds played `town-evening --scale 0.3 --duration 100s --no-audit` in turn on a quiet machine of 32 cores, from `20008341`.

| Seed | Prices for small and large reads | Late, of 60,000 | A preview, p50 / p99 ms | 1 MiB of a clip | Bytes for a byte |
|---|---|---|---|---|---|
| 71 | 2.5, 1 | 37 | 153 / 499 | 536 / 1,706 | 1.54 |
| | 1, 0.3 | 46 | 153 / 491 | 514 / 1,847 | 1.56 |
| 72 | 2.5, 1 | 31 | 148 / 488 | 553 / 1,551 | 1.59 |
| | 1, 0.3 | 20 | 150 / 506 | 532 / 1,481 | 1.61 |
| 73 | 2.5, 1 | 78 | 150 / 570 | 550 / 1,677 | 1.64 |
| | 1, 0.3, on a starved machine: invalid | 383 | 185 / 1,023 | 621 / 3,151 | 1.67 |

A clip comes 4% sooner for 1% more bytes, and as many requests are late. The prices stay.

## No run at full size was valid

Other tenants took between nothing and 65% of each virtual machine's processor time, and which machines they hit changed within minutes. One starved machine makes a whole run invalid.
Of 112 machines, 29 failed a short test and were dropped. After the first runs half of the rest were dropped too, and the next runs were starved all the same.
The mistake was to start four sets at once, before one had shown that the machines were good.

All runs had `--full-store --records 6250 --no-audit`, and the town's also `--disks --room`. New is `7b82bcaf`. No reply was wrong in those that finished.

| Workload | Build | Seed | On time, % | Ceiling | Copies asleep | No quorum | Late |
|---|---|---|---|---|---|---|---|
| `evening-peak` | 0.4 | 1 | 98.48 | 99.976 | 266 | 2,318 | 5,594 |
| | new | 1 | 99.93 | 99.991 | 115 | 0 | 275 |
| | 0.4 | 2 | 99.85 | 99.969 | 194 | 0 | 596 |
| `town-evening` | 0.4 | 1 | 97.99 | 99.917 | 609 | 6,779 | 7,021 |
| | new | 1 | 95.45 | 99.987 | 199 | 1,628 | 30,912 |
| `long-night` | 0.4 | 1 | 69.85 | 98.11 | 2,045 | 42,295 | 7,335 |

Only the ceiling and the sleeping copies say much about the product. In the town, those fell from 529 on `aacf1d8e` to 199, though with another seed.
The 115 of `evening-peak` alone would miss its aim, which allows 54 misses. The town's 199 leave room for 17 late requests, and the last valid run had 375.

| Run that did not finish | Why |
|---|---|
| `power-cut`, 0.4 | After 211 s one machine's lab failed with "device or resource busy". That was not traced. |
| `long-night`, new, with `--known-habits` | Three machines had 34 to 58% of the others' speed. After seven minutes 6 objects were loaded and 31 had failed. Then a machine was lost. |
| `power-cut`, new | It could not start without that machine. |
| `evening-peak` and `town-evening`, new, seed 2 | Given up, as machines were losing 20 to 54% of their time. |

So the question stays open. It is also not ruled out that the new build copes worse with starved machines: it has more seats, and more parity to make.
