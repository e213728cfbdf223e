Packages: lab. Release: 0.5. Status: replaced by [today's figures](../docs/figures).

# The full size, as the manual of 0.4 gave it

600 laptops in 220 homes and 400 members' gateways, as 1,000 processes on 9 Linux VMs of 8 AMD EPYC cores, with disks in memory, so that fsync cost nothing. The VMs' speeds vary by up to a factor of two.
**The full size was measured before most of the fixes of 0.4**, and [only a tenth of it](#what-the-fixes-of-04-cost) since. Pairs are p50 / p99 in ms, and a range covers three seeds. Its runs were [valid](../docs/contributors/lab.md#when-a-run-is-valid) and had no violation.
The journal has every run, failed ones too: [these](old-against-new-capacity.md) and [earlier ones](old-against-new-full-size.md).

```sh
sudo bin/keyroute-lab run workloads/NAME.json --seed S --dir /dev/shm --shards HOST:7400,... --shard N --report r.json
```

## 1,500 requests a second while 30% of lids close

| Measure | `evening-peak` | `cold-peak` | Aim |
|---|---|---|---|
| On time | 99.896, 99.975, 99.986% | 99.947-99.957% | 99.97% (**missed** once); 99.93% |
| By bytes | 99.06-99.84% | 99.61-99.78% | Cold 99.4% |
| Worst 10 s | 99.75-99.93% | 99.86-99.89% | Cold 99.8% |
| A preview's GET | 145-148 / 423-435 | 147-149 / 400-409 | 150 / 400 (**p99 missed**); 180 / 480 |
| HEAD | 67-69 / 123-131 | 67-70 / 123-131 | 62 (**missed**) / 150 |
| A small PUT | 268-277 / 637-657 | 270-277 / 630-642 | 300 / 700 |
| 1 MiB of a clip | 453-464 / 1,026-1,144 | 474-489 / 1,143-1,264 | 350 / 900: **missed** |
| Uplink bytes per object byte, spare copies included | 1.51-1.53 | 1.49-1.57 | 1.32: **missed** |
| Previews unreadable with 30% and 50% asleep (one audit) | 0.48%, 4.5% | 0.03%, 0.95% | 0.05%, 1% |
| A host's share of a core, mean and highest | 2%, 6% | 2%, 6% | |
| A host's memory, median and highest | 49 MB, 56 MB | 49 MB, 55 MB | |

Most misses are objects whose copies all sleep. In the worst evening that was part of the one film.

## What the fixes of 0.4 cost

`SEEDS=1 scripts/compare workloads/NAME.json OLD NEW -- --scale 0.1 --duration 40s --no-audit --dir /dev/shm`, on 32 cores of AMD EPYC with disks in memory.
A range covers [the latest three runs of each workload](fixes-cost.md), shortly before the last fixes.

| `evening-peak` and `cold-peak` | 0.3 | 0.4 |
|---|---|---|
| On time | 99.95-100% | 99.27-100% |
| A preview's median, ms | 127-130 | 128-139 |
| An album's LIST, median ms | 121-134 | 128-182 |
| A photo's PUT, median ms | 273-302 | 267-315 |
| A host's memory, MB | 37-39 | 44-45 |
| Processor seconds, with the loading of the data | 400-607 | 498-717 |

## Other evenings

| Workload | VMs | Result | Aim |
|---|---|---|---|
| `big-album`, two seeds | 11 | 99.95% and 99.96% on time, and every LIST. Its busiest seat uses 25% of a core. | 99.9% |
| `morning` | 11 | 0.012% find no quorum, and none with 80% awake. 5.9% have every copy asleep. | 2%, 0.1% |
| `whole-days`, in which an hour takes 20 s | 11 | Both mornings recover fully. At night most requests are refused, 11% of all, although one laptop in twenty stays awake. | |
| `evening-peak --rate 3.4 --duration 120s` (5,000/s) | 21 | 99.77%, and 98.5% by bytes | 99%, 95% |
| The same with `--rate 4.07` (6,000/s), three seeds | 16 | 97.1-97.6%, 87-91%. The uplinks of hosts and relays are full. | **missed** |
| `cold-peak --rate 2.3 --duration 120s` (3,400/s), three seeds | 13 | 99.51-99.78%, 96.9-98.2% | 99%, 95% |

## A soak

`soak --scale 0.1 --set timers.generation=40s`, on one VM: seven whole days in 70 minutes, with 590 MB of live data throughout. Each day's mean, for all nodes:

| Day | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Laptops' memory, MB | 2,569 | 2,757 | 2,847 | 2,882 | 2,971 | 2,939 | 2,972 |
| Gateways' memory, MB | 1,899 | 2,034 | 2,093 | 2,139 | 2,187 | 2,219 | 2,264 |
| Open files | 1,839 | 1,812 | 1,857 | 1,871 | 1,855 | 1,887 | 1,871 |
| Records at present seats, tombstones included | 18,654 | 20,897 | 23,379 | 23,484 | 24,086 | 24,059 | 24,530 |
| Records at former seats | 15,388 | 34,236 | 50,382 | 54,195 | 54,670 | 59,212 | 62,608 |
| Blocks, MB | 2,448 | 3,433 | 4,010 | 4,346 | 4,335 | 4,131 | 4,201 |
| Spare copies, MB | 487 | 453 | 434 | 468 | 490 | 587 | 559 |
| Index files, MB | 94 | 141 | 174 | 190 | 201 | 215 | 223 |

**Gateways' memory still rises 2% a day**, and so do former seats' records and index files, by 4-6%. The rest is about level. At this pace nights refuse nearly everything, a third of all requests.
