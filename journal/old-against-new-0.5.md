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
