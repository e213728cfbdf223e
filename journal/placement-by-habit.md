Packages: placement. Release: 0.5. Status: current.

# One copy on a laptop that stays awake

## Problem

With two thirds of the laptops asleep, 30% of blocks have no holder awake, and half of all restores fail. Sleeping copies held `long-night` under a [ceiling of 97 to 99%](lab-night-baselines.md).
The same laptops sleep every night, and nothing used that. [The manual](../docs/contributors/spares.md#habits) has the rules, and [the figures](placement-by-habit.md#figures-as-the-manual-once-gave-them) the model.

## Where the knowledge lives

Only the last was built.

| Option | Why not |
|---|---|
| Each host tells whoever asks, as the index did | Nobody can ask a sleeper, and a reboot forgot it. |
| Each node watches presence | Nodes would differ, and deleting a copy is safe only among hosts that agree on the ranking. Members' devices sleep through the night themselves. |
| Monitors testify, as for a verdict | A liar need only stay awake until it is believed, so the harm has to be bounded anyway. |
| **A field of the laptop's announcement in the roster** | Each change costs every node a fold, of 9 to 400 ms. So changes are bounded for each week. |

Two strengths of evidence were planned, and there are three. A laptop that is left on once looks like one that always is, and in the lab loading the data stretches the
evening by hours, so that every laptop has been "up last night". Three nights tell them apart.

## Which holders

| Option | Load on the third that stays awake | Copies moved for each block |
|---|---|---|
| Give each volume that lacks one a steady holder (arithmetic) | 1.30, so 97% full when the store is at 75% | 0.30 |
| **That, and take second steady holders away, in balance** (modelled) | 1.01 | 0.60 |

The balance needs no threshold: it moves nothing when none or all are steady, and a lie gains almost nothing. The 16,384 volumes spread as evenly as before, which is not
very: 61 on a laptop deviate by 13%. The fullest overflow to the next in the succession, as they always did.

Where all laptops stay awake, they would become steady one by one, and data would move and move back. So none does until a tenth of the laptops sleep.

## The question for a larger machine

At a tenth of the size no read missed for sleeping copies, and what was left was late. But there the night rests on a few uplinks, so one slow line decides much.
Do the late requests shrink among more homes, or is one awake copy too little bandwidth at any size? That took a whole quiet machine of 32 cores.

## Runs of `long-night`

Each is one run with the workload's seed and a small store in memory. Earlier nights were played in days of 40 or 60 s.

| Build | Scale | Conditions | On time, % | Ceiling | Misses |
|---|---|---|---|---|---|
| Habits, with the old seats | 0.1 | Three nights, `--room` | 95.85 | 99.76 | 337 writes refused, 321 late, 50 asleep, 4 no quorum. Nine spare copies moved, which the audit calls needless. |
| The same | 0.1 | Three nights | 98.70 | 100 | 215 late, 5 no quorum, 3 writes refused |
| With presence mended, the new seats, and first spare hosts awake | 0.1 | Three nights; invalid, as other work filled the cores | 98.49 | 100 | 258 late, nearly all in one minute of the evening; 1 asleep |
| The same | 0.35 | Three nights | 99.72 | 100 | 162 late, 7 asleep |
| The same | 0.35 | No earlier night | 97.92 | 98.25 | 1,142 asleep, 107 late, 1 no quorum |
| 0.4 | 0.35 | Three nights, so with the fault in presence below | 95.45 | 97.95 | 1,254 asleep, 1,213 late, 259 no quorum, 10 others |

**Habits by themselves** gain 1.8 points: one build scores 97.92% with nothing learnt, and 99.72% after three nights. That is one seed, with 11 requests to spare.
Those that stay awake ended at 88% of their scaled room. No run had parity, or a full store.

## What I got wrong

- **Late writes at night looked like a lack of bandwidth.** 126 small PUTs took up to 8 s, while the busiest line averaged 58%. The logs showed gateways sending blocks to laptops that had slept for hours.
  The lab restarts all laptops after shortened nights, so presence counted its turns from zero, and gateways ignored every notice. A power cut or an upgrade would do the same.
  A device now follows the hosts' lower turns. Failed volumes went from 122 to 7, and raced pulls from 4,974 to 1,046.
- **A new holder that lacks a block set off a search of every laptop**, as after growth. Moves take days, so that would have been a third of the night's large reads. It no longer does.

## The drill

| Build | Moved before the seventh night | By night | Copies moved | Fewest homes | Blocks with a copy awake |
|---|---|---|---|---|---|
| First | 115 MB | 13 MB | 0.74 | 3 | From 77% to 100% |
| Only nights on which others slept count, and a laptop turns only by day | None | 22 MB | 0.55 | 3 | To 100% |

Both failed. By arithmetic the second run's turns fell due at one in the morning, and presence, which is seconds late, is hours late in a day of 60 s.
A turn now waits for a night to end. In one run since, on a busy machine, nothing moved by night or before the seventh night. No block was seen in under three homes, and the share with a copy that never sleeps rose from 60% to 100%, for 0.71 copies moved.

## What is left

- **Large reads have one uplink at night.** They are 2% of the requests and three quarters of the misses. On a line of 8 Mbit/s, no design reads 2.5 MB in its 2 s from one holder.
  The film alone is two fifths of the misses. It needs spare copies on more laptops that stay awake. A volume's sponsor makes none while it sleeps, which may be why it had too few; that was not traced.
- **`--room` refuses night writes.** In the lab a night's writes are a tenth of the store, and in life a thousandth. The laptops that stay awake cannot hold three copies of a tenth. That run also had the fault in presence, and was not repeated.
- **A steady holder that dies** is replaced by the first spare host, which is steady in about 87% of volumes (arithmetic). The rest wait until it is removed.

## The audit of needless repair

It had come to excuse any copy in a home that a laptop joins, at any time, and with `--room` any copy of a block that began on a stand-in. Workloads with neither were judged as before.
Both excuses were wider than their reasons. A join now excuses one copy in that home, made after the join. A stand-in excuses one required copy. Neither excuses a copy on a stand-in.

## Figures as the manual once gave them

### A night in the lab

280 laptops in 105 homes and 106 gateways, on a VM with 32 AMD EPYC cores, with a small store in memory. Such VMs' speeds vary by up to a factor of two.
Two thirds of the laptops sleep. Each row is one run with the workload's seed, from before large objects were spread and previews had parity. The [journal](placement-by-habit.md) has the others.

```sh
sudo bin/keyroute-lab run workloads/long-night.json --scale 0.35 --nights 3 --day 60s --dir /dev/shm
```

| | On time, % | By bytes | Worst 10 s | Copies asleep | No quorum | Late |
|---|---|---|---|---|---|---|
| After three nights | 99.72 | 96.77 | 98.27 | 7 | 0 | 162 |
| With no earlier night | 97.92 | 93.88 | 94.52 | 1,142 | 1 | 107 |
| Release 0.4, after three nights | 95.45 | 90.17 | 89.16 | 1,254 | 259 | 1,213 |

There are 60,069 requests. After three nights, 124 of the late ones are reads of large objects, 70 of them of the one film.
All three runs were valid, and the first was audited. The restart after shortened nights blinds 0.4's gateways to sleepers, which makes it later than it would be. Its ceiling was 97.95%.

### The full store, modelled

`go test ./lab/habitmodel -bench . -benchtime 1x`, last in 0c706d3d, places data on 800 laptops with the product's code. All but the given share sleep. It leaves spare copies and rows out.

| Stay awake | Small objects readable, %: no habits; a few nights; a week | Large ones | Whole backups | Copies moved for each block | Their load after a week |
|---|---|---|---|---|---|
| 5% | 14; 46; 48 | 15; 15; 16 | 2; 2; 3 | 0.02 | 1.05 |
| 10% | 26; 79; 85 | 27; 28; 32 | 8; 7; 10 | 0.07 | 1.05 |
| 20% | 47; 99.7; 99.98 | 48; 51; 64 | 24; 27; 41 | 0.26 | 1.08 |
| 30% | 64; 100; 100 | 66; 99.96; 100 | 43; 99.9; 99.96 | 0.59 | 1.11 |
| 33% | 69; 100; 100 | 69; 100; 100 | 48; 100; 100 | 0.60 | 1.01 |
| 50% | 88; 100; 100 | 87; 100; 100 | 77; 100; 100 | 0.25 | 1.00 |

"A few nights" is for data written after them. A load of 1 is the mean of all laptops, for data that is spread over all volumes.
With a third awake, their loads deviate by 13%, against 14% without habits. The fullest laptop has 1.41, against 1.39.
