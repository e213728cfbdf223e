Packages: lab. Release: 0.5. Status: current.

# The whole night at full size

## The question for many machines

One machine of 32 cores holds a third of the town, or a tenth with its full store. A tenth has 11 seats and not 19, and four buckets carry half of its requests, so it cannot answer these:

1. With 800 laptops on spinning disks, do `town-evening`, `long-night` and `power-cut` meet 99.97, 99.7 and 98.5%? Do `evening-peak` and `cold-peak` meet 99.99%?
2. Do 19 seats cost the evening its score, and what do they gain in the power cut?

The smallest set that can answer is about 20 machines of 8 cores: 600 laptops with seven seats and no disks needed 11 to 14.

## Where it stands

Each row is one run of `aacf1d8e` with the file's seed, on virtual machines of 8 cores. Every reply was checked, and none was wrong. Only `evening-peak` had its hosts audited, with no violation.

```sh
keyroute-lab run workloads/NAME.json --dir /dev/shm --shards ... --full-store --records 6250 --disks --room --no-audit
```

**The store is a tenth of the full one.** The whole index would take about a terabyte, and as much memory to cache it. The two peaks have no planted store and no disks.

| Workload | Aim | On time, % | Ceiling | By bytes | Worst 10 s | Requests | No quorum | Copies asleep | Late | Machines; those that were late |
|---|---|---|---|---|---|---|---|---|---|---|
| `evening-peak` | 99.99 | **99.969** | 99.98 | 99.72 | 99.89 | 539,838 | 0 | 156 | 14 | 15; valid |
| `cold-peak` | 99.99 | **99.956** | 99.99 | 99.78 | 99.86 | 539,768 | 0 | 213 | 23 | 13; valid |
| `town-evening` | 99.97 | **99.874** | 99.94 | 98.94 | 99.73 | 719,863 | 0 | 529 | 375 | 28; valid |
| `long-night --known-habits` | 99.7 | 99.84 | 100 | 98.66 | 99.48 | 171,608 | 0 | 6 | 275 | 22; 1 |
| `power-cut` | 98.5 | 99.17 | 99.93 | 98.24 | 95.69 | 355,646 | 1,790 | 288 | 883 | 23; 4 |

Bold figures miss their aims. The last two runs are invalid, as 1% of some machines' packets were 5 to 14 ms late.

- **The three evenings miss for sleeping copies.** No habits are known in them, and lids close at random. In `evening-peak`, 122 of the 156 are large objects.
- **More is unreadable than before.** With 30% asleep, the audit of `evening-peak` gives 0.33% of previews, 4.4% of originals, 9.0% of clips and 2.6% of packs. That of `town-evening` on `f6aa1d22` gave 0.17, 1.4, 4.0 and 2.4%.
  The data sets differ a little. In between, large objects were spread over more volumes and thin stripes were widened; which of those costs what was not separated. Three copies alone leave 2.7%, so parity gains packs almost nothing in so thin a store.
- **Late requests are mostly large reads**: 268 of 375 in `town-evening`, and 166 of 275 at night.
- **The power cut's score is one draw.** About one partition in twenty stops until the power is back. None of the 40 busy albums was among them, and each would have cost 0.4 points.

## Nineteen seats against seven

The build with seven has `widerFrom` cut to its first entry, and lacks a few later commits.

| | Seven | Nineteen |
|---|---|---|
| `town-evening`: on time | 99.897%, with two machines late | 99.874% |
| Late; copies asleep | 395; 345 | 375; 529 |
| A HEAD, p50 and p99 | 72, 147 ms | 78, 158 ms |
| Laptops' cores; index bytes of all | 20; 5.0 of 125 GB | 27; 8.4 of 130 GB |
| `power-cut`: on time | 93.11%, with one machine late | 99.17%, with four |
| No quorum | 22,235 | 1,790 |

**Nineteen stay.** The evenings differ in sleeping copies, which seats do not touch. The further late requests that [a quarter of the size showed](index-bench.md#sudden-loss) did not appear.

## The way there

| Run | On time | What it showed |
|---|---|---|
| `town-evening`, `f6aa1d22`, a fifth of the store, audited | 92.5% | Five of 22 machines were starved by other tenants. No violation. |
| `power-cut`, `f6aa1d22` | 96.3% | Two of 20 were starved. Over half of the 5,137 refusals were of epochs that had lost exactly half of an even number of seats. Another 0.8 points went in the minute after the power came back. |
| `long-night --nights 3 --day 90s` | none | The earlier nights filled all 136 cores, and then no bucket could be made. A third of the time went to the roster, as laptops announced their habits. Hence `--known-habits`. |
| `long-night --known-habits` | none | The set-up failed. Seats outbid each other, and held partitions frozen for 20 s. |
| The same, with the first four changes below, and the one that lost | 99.63% | One machine was late. Three quarters of the misses came in the 20 s after the laptops that were still up had all been so for 20 hours. |

The full runs differ in many other changes too, so they give no change's gain by itself. This is what is known of each:

| Change | By itself |
|---|---|
| The seat that has frozen an epoch may finish | In a scene with slow votes, one seat freezes the epoch, where two did. |
| A host that has just come back waits 15 minutes to widen an epoch | In a scene, five that return in 25 s are seated by one change. |
| Above 11, an odd number of seats | With 15% asleep and 30% of the rest cut, 4.0% of partitions stop, against 4.8% (arithmetic). |
| A sweep rests between its batches | Not measured |
| A laptop claims its first night only once that has ended | The burst of misses is gone from the next run. The lab made it sharper than life would, as all its laptops start together. |

**The odd number has a price at night.** In `nightmodel -odds 300 -tireless 0.33`, a quarter lost at night stops 2.0% of partitions against 2.1%, which is within the noise. But when all reboot and 70% return, 84.6% serve against 86.3%,
as rebooted seats need one disk more than half. So the rule should hold only by day; that is not built. The 1.4% that twelve towns once gave was a lucky draw.

## The true store at a tenth

`long-night --scale 0.1 --full-store --disks --room --nights 3 --day 40s` scored 84.85%, where 0.4 has 71.64%. No read missed for sleeping copies, but 2,191 of 17,155 requests found no quorum.
Two large partitions that stopped were looked into. Each had only 8 of its 11 seats at dusk, as a day of 40 s is too short to copy the records to a new bench. Hosts' commits were taking over 5 s, and no change ended before the majority slept.
In life the bench has a day for that, and bedtime takes hours, but no run shows that this is enough. It is the open bug `quick-bedtime`.

The run's audit is void. A minute after the measurement, emulated disks began to give I/O errors, most likely as their images had filled a machine's memory. The audit could not read them, and then reported over 2,500 violations. It was not repeated.

`--room` with the small store still has `full-night`: 95.94%, with 565 writes refused and four spare copies moved.

## What failed

- **A proposer that waits when it hears too few of a wide epoch**, rather than freeze it for a plan that voters refuse. While it waited, the next seat began too. Ten scenes of 24 had two freezes, against two of eight without it. It is the commit "Freeze no wide epoch for a plan that its voters would refuse".
- **A power cut in the simulated town.** One took over eight minutes, and with its model of a full mesh the readers alone jammed it for good.
- **A bench of 25** would stop 3.4% of partitions in the cut, against 4.8% (arithmetic). It was not built: it takes a fifth more disk, and a bench that knows habits stays awake anyway.

## What is open

**Laptops call their disks sick after a reboot.** In the first power cut 143 of the 160 that rebooted had a commit of over 5 s, and 244 laptops in all. In the last, 158 still had one.
It did not recur with 56 or 80 laptops. In stacks taken during slow commits at night, the commonest reader of the file was the handler that ranks a partition's snapshots, several at once. Reading the file in at the start, and holding background work until then, is untried.

## The outside check on free cores

The six runs that [missed the 60 s for seats to agree](outside-check-of-the-bench.md#what-is-open) were played again, with four to eight free cores each. Seats agreed every time, within 8 s.
Four held. `storm` (11) and `habits` (11) **failed** the check that disk comes back after 35 generations, with 6 and 2 of 6 blocks left. Two shorter storms then held it after 104 and 125 s, with the sweep's rest and without. So collection is close to that limit; why was not traced.

A first try broke off for lack of `nft`, with requests in flight, and two of its records were judged broken. One lacks the very write that a read returned. The other would be explained by a DELETE of the gateway whose last request is missing, which cannot be confirmed.

## Figures as the manual once gave them

The score is the share of requests that were answered correctly and on time, in the lab. The **ceiling** is the most that the copies allowed, where they lay.
Pairs are p50 / p99 in ms. Every reply was checked, and none was wrong. Workloads says what each plays.

### The full size

```sh
sudo bin/keyroute-lab run workloads/NAME.json --dir /dev/shm --shards HOST:7400,... --shard N --report r.json
```

Each column is one run of `aacf1d8e`, on Linux VMs of 8 cores whose speeds vary by up to a factor of two. That build did not stripe large objects.
**Today's code has no valid run at this size**. The journal has the latest invalid one, with [where its time goes](where-the-time-goes.md).

The two peaks have 600 laptops and 400 gateways, a small store, and disks in memory. The others have 800 laptops and 300 gateways, with spinning disks and **a tenth of the full store**:
add `--full-store --records 6250 --disks --room`, and for the night `--known-habits`. Only `evening-peak` had its hosts audited, with no violation. **Bold** figures miss their aims.

| | `evening-peak` | `cold-peak` | `town-evening` | `long-night` | `power-cut` |
|---|---|---|---|---|---|
| On time, % | **99.969** | **99.956** | **99.874** | 99.84 | 99.17 |
| Its aim | 99.99 | 99.99 | 99.97 | 99.7 | 98.5 |
| Ceiling | 99.98 | 99.99 | 99.94 | 100 | 99.93 |
| By bytes, % (aim) | **99.72** (99.9) | **99.78** (99.9) | **98.94** (99.7) | 98.66 | 98.24 |
| Worst 10 s, % (aim) | 99.89 | 99.86 | 99.73 | 99.48 (98) | 95.69 |
| Requests | 539,838 | 539,768 | 719,863 | 171,608 | 355,646 |
| Copies asleep; no quorum; late | 156; 0; 14 | 213; 0; 23 | 529; 0; 375 | 6; 0; 275 | 288; 1,790; 883 |
| A preview (aim for the peaks: 115 / 330) | **147 / 397** | **154 / 428** | 194 / 596 | 178 / 590 | 189 / 695 |
| HEAD | 72 / 138 | 74 / 140 | 78 / 158 | 71 / 163 | 77 / 192 |
| An album's LIST (120 / 300) | 116 / **324** | 118 / **319** | 125 / 375 | 120 / 403 | 129 / 406 |
| 1 MiB of a clip (300) | **451** / 992 | **490** / 1,162 | 552 / 1,693 | 592 / 2,482 | 546 / 1,802 |
| A small PUT (400 on disks) | 287 / 676 | 290 / 673 | **466** / 1,186 | **456** / 1,219 | **457** / 1,459 |
| Uplink bytes for each object byte | 1.55 | 1.59 | 1.65 | 2.55 | 2.13 |
| A laptop's MB, median and most (100) | 62, 75 | 63, 96 | 64, 96 | 63, **108** | 64, 95 |
| VMs | 15 | 13 | 28 | 22 | 23 |
| Valid | Yes | Yes | Yes | No: one VM was late | No: four were |

In the evenings, lids close at random, so most misses are objects whose copies all sleep. Most late requests are large reads that are left with one slow uplink.
The power cut's score is one draw: about one partition in twenty stopped, and no busy album was among them.

Other pages have 5,000 members, the index with the true store and clients' jobs.
The capacity, whole days and a soak were [last measured on older releases](peak-earlier-figures.md).
