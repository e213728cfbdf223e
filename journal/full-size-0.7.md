Packages: lab, index. Release: 0.7. Status: current.

# 0.7 with 800 laptops

[The question](where-the-time-goes.md#the-third-question-for-many-machines) was whether the new index, stripes and places hold their promises and meet the aims among 800 laptops, and then whether the true store fits laptops of 1 GB.

**It fits, and no reply was wrong. The evening, the power cut and one night of three miss their aims, and no run is valid.** [The figures](../docs/figures/peak.md) have the command, and five of these runs in detail.

| Workload | Build | Store | VMs (late) | On time, % | By bytes | Copies asleep; no quorum; late | Audit |
|---|---|---|---|---|---|---|---|
| `town-evening` | `0c706d3d` | A tenth | 37 (10) | 99.58 | 99.26 | 225; 6; 2,777 | No violation |
| `long-night` | `0c706d3d` | A tenth | 37 (10) | 99.71 | 99.30 | 13; 0; 478 | |
| `town-evening` | `6460b621` | All | 70 (12) | 99.92 | 99.71 | 233; 0; 376 | |
| `town-evening` | `b2745505` | A fifth | 35 (4) | 99.70 | 99.40 | 212; 15; 1,920 | |
| `long-night` | `b2745505` | A fifth | 34 (4) | 99.89 | 99.73 | 11; 0; 182 | One laptop was killed. |
| `long-night` | `b2745505` | A fifth | 35 (6) | 93.08 | 91.36 | 61; 1,335; 10,470 | |
| `power-cut` | `b2745505` | A fifth | 35 (8) | 98.60 | 97.88 | 329; 3,723; 910 | No violation |

"Copies asleep" includes a few writes at night that found no two homes. Each run has its workload's own seed.

## Why no run is valid

Before each cluster was used, its VMs were kept busy for some seconds, and the 6 to 16 that lost most time to other tenants were left out. That did little, as the theft moves: in the first run, three VMs that had lost 1% or less then lost over half for a while.
In that run, the lateness followed the theft:

| The worst VM's p99 of late packets, in a span of 10 s | Spans | On time, % |
|---|---|---|
| Under 25 ms | 14 | 99.90 |
| 25 to 50 ms | 16 | 99.60 |
| More | 6 | 98.81 |

In the other two evenings that pattern is weak or absent. So the theft is the likely reason why ten times the store scored better on twice the machines, but that is not shown.

## The true store

An earlier try failed while it planted. I had blamed the planter's single core for each bucket. A profile showed plain work instead: 62 µs to sign a record, 38 to store each copy, and 25 to list it.
What was wrong was the deal: the largest home holds 18.5 million copies, and its machine got other homes too. Homes are now dealt by their records. The machine with that home then took 14 GB, and none that I looked at took more, against up to 20 before.
The planting still took 6 to 27 minutes. The last VM was losing 39% of its time, and the others waited over six minutes for it. That run cost about 375 core-hours, so the later ones have a fifth of the store.

| `town-evening` | A tenth | All |
|---|---|---|
| A HEAD, p50 ms | 90 | 89 |
| A seat's read, mean ms in its handler | 1.9 | 1.9 |
| A seat's write, likewise | 136 | 148 |
| The median disk, % busy | 32 | 36 |
| A laptop's processor, mean % | 5.6 | 8.8 |
| A laptop's MB, median | 79 | 80 |

So the size of the index no longer sets the waits. The extra processor time is about that of the index's scrub, which was 31% of 70 laptops' profiles. The workload speeds that timer up twentyfold.
Two laptops said once each that their disk did not answer. I did not find out why.

## What is left of the evening

The aim allows 216 misses. **Refusals for sleeping copies alone are 212 to 233,** nearly all of small objects, which have spare copies but no rows. So the aim is out of reach even on quiet machines.
The ceiling explains about 120 to 220 of them. I did not trace the rest.

Beside [the run with parity across objects and 19 seats](where-the-time-goes.md#the-table), which had half the store and was invalid too:

| | Then | Now, with the true store |
|---|---|---|
| An original of 2.6 MB: p50 ms; on time | 1,050; 91.1% | 596; 99.9% |
| 1 MiB of a clip | 579; 96.2% | 421; 99.7% |
| A preview | 225; 99.8% | 211; 99.9% |
| A small PUT | 582; 99.7% | 577; 99.6% |
| Refusals for sleeping copies | 120 | **233** |

Stripes ended the late large reads. Small requests gained nothing. A seat's write still waits about 150 ms for its disk, which also commits 6,400 changes of seats.
`index.snapshots` is called 6,600 times a second, more than any call but reads, since each seat asks its fellows in each epoch. That was left alone.

## The power cut

3,694 of the 3,723 refusals are like "9 of its 18 laptops are asleep, and 10 must answer". They last from the cut until the laptops return.
The one run of 0.5 had 1,790, and scored 99.17%. Each is a single draw of which partitions stop, so that alone shows little. But an epoch with an even number of seats needs one more than half, and comparisons on one machine also found the power cut worse.

## A laptop ran out of memory

In the second night, one laptop gathered about 32,000 goroutines between 130 and 200 s, at the end of dusk. The kernel killed it at its cap of 1 GB. It had logged nothing, and there is no dump.
I first took them for stuck handlers, but `rpc` admits only 2,048 of those. In the other runs, no laptop passed 135 MB.

## A storm in the third night

I played the second night again, with the same build and seed, to get a dump of any laptop that passed 330 MB. None did. But from 60 s on, as the first lids closed, the nodes of many machines took three times their usual processor time.
For six seconds under a tenth of the requests were on time, and the share was over 99% again only after 100 s. Stolen time does not explain it: it was no worse then than before.

| | The second night | The third |
|---|---|---|
| `roster.fetch` answered | 743 | 235,373 |
| Changes of seats for a silent laptop | 31 | 1,055 |
| The lab's clock when the measurement began, s | 690 | 819 |

So the roster got a great deal of news at once. **My guess** is a timer that makes each laptop sign something, such as its habit. All had started together 600 s before, and nearly all were awake. In the second night, two thirds were asleep by that age. I had no budget left to test that.
It had also begun with 36 blocks that lacked a third copy after three minutes, which I did not trace. Six of its misses were 503s of other kinds.
