Packages: lab. Release: 0.3. Status: replaced by [today's figures](../docs/figures).

# Figures of versions 0.1 and 0.2

These pages were the manual's figures at version 0.2 (`a12b2de`). Reads, writes, the index and the lab have all changed since, so none
of them is current. They are kept as they were, since later entries compare with them. Each names its own commits and machines.

## The full size

600 laptops in 220 homes and 400 gateways, as 1,000 processes on Linux VMs of 8 cores and 32 GB. The VMs' speeds vary by up
to a factor of two, and other tenants take some of their time. Old is [the baseline](baseline.md), `c04e5f1`, and new is `f460eb4`. Each seed's old and new
ran in turn on the same VMs. Every run was valid, and none had a violation.
[The speed targets](#the-speed-targets) has the smaller workloads, and Garage, which cannot run at this size.

```sh
sudo bin/keyroute-lab run workloads/evening-peak.json --seed S --shards HOST:7400,... --shard N --report r.json [--keyroute OLD]
```

### The evening peak

1,500 requests/s for 360 s, while 30% of the lids close, on 7 VMs, with the audit. The target is 99.0% on time, and 97% by bytes.

| Seed | Version | On time | By bytes | Worst 10 s | Every copy asleep | No index quorum | Late or shed |
|---|---|---|---|---|---|---|---|
| 2300 | Old | 99.68% | 98.24% | 99.20% | 1,056 | 0 | 688 |
| | New | **99.90%** | 99.55% | 99.66% | 477 | 0 | 49 |
| 11 | New | **99.91%** | 99.59% | 99.72% | 437 | 1 | 41 |
| | Old | 99.64% | 98.07% | 99.13% | 925 | 1 | 1,006 |
| 12 | Old | 99.45% | 96.60% | 98.80% | 1,323 | 217 | 1,434 |
| | New | **99.84%** | 99.59% | 99.55% | 550 | 204 | 94 |

A run has about 540,000 requests. In new's runs 15, 7 and none had their body cut short after it had begun; the slowest requests of seed 2300 were those, at 20 to 22 s.
The film's stream was 92 to 100% on time (old: 62 to 90%). Over the three new runs:

| Figure | Measured | Target |
|---|---|---|
| A preview's GET, p50 and p99 | 300–307 ms, 711–720 ms | |
| A HEAD, p50 and p99 | 87–92 ms, 257–267 ms | |
| Third copy after the acknowledgement, p99 | 2.8–3.9 s | 60 s |
| Uplink bytes per object byte, all traffic | 1.53–1.55 | |
| A laptop's CPU, mean and highest | 0.9% and 2.4–2.9% of a core | 5% |
| A laptop's peak memory, median | 42–43 MB | |
| The same, highest of 600 | 50, 49 and 49 MB (old: 68, 62, 73) | 60 MB |
| A gateway's peak memory, median and highest | 57 MB, 82 MB | |

The machines' clocks were uncertain by up to 27 ms, and a read that was stale by less would pass here. All gateways are devices
of one member. The lab's clients do not sign their payloads, which spares gateways a SHA-256, and do not retry. Only 0.02% of calls use the trees.

With `--duration 120s` the lids close three times as fast, and some partitions lose three seats before one has moved. One such run of `206bb5c` was 99.19% on time.

### With every laptop awake

`--no-faults --no-audit --duration 120s`, on 9 VMs. With `--rate 2.03` it offers 3,008 requests/s, on 14. Seeds are 2300, 11 and 12.

| Requests/s | Measure | Target | Old | New |
|---|---|---|---|---|
| 1,500 | On time | 99.9% | 99.89, 99.90, 99.84% | **100.00, 99.99, 99.99%** |
| | By bytes | | 98.95, 99.47, 99.02% | 99.99, 99.94, 99.99% |
| 3,008 | On time | 99% | 97.93, 97.48, 95.44% | **99.92, 99.94, 99.88%** |
| | By bytes | | 90.07, 88.37, 82.44% | 99.61, 99.71, 99.49% |
| | The film's stream | | 24.2, 0.8, 0.8% | 92.9, 99.4, 93.2% |

At 3,008/s the busiest laptop used up to 3.9% of a core, and the largest 49 MB. Higher rates were not tried at this size.

### 4,000 gateways

`workloads/all-members.json --no-audit` is the evening peak with a gateway for each member: 4,600 processes, on 31 VMs. One run of new was
99.87% on time, and 99.24% by bytes. Its slowest request took 24 s. Laptops used 1.5% of a core and a median of 47 MB. The highest figures,
**8.4% and 61 MB, miss** the targets of 5% and 60 MB.

### An hour's soak

`workloads/soak.json --scale 0.1`, one run of `0b71e96` on one VM: 100 processes, six bedtimes, and 20 days of the slow timers. It was
99.92% on time. The totals over all nodes level off:

| At minute | 5 | 15 | 25 | 35 | 45 | 55 | 60 |
|---|---|---|---|---|---|---|---|
| Memory, MB | 3,499 | 3,571 | 3,703 | 3,645 | 3,643 | 3,649 | 3,674 |
| Goroutines | 3,941 | 3,597 | 3,680 | 3,725 | 3,587 | 3,688 | 3,478 |
| Open files | 1,429 | 1,430 | 1,418 | 1,423 | 1,419 | 1,431 | 1,435 |
| Disks, MB | 2,721 | 4,333 | 4,759 | 4,666 | 4,388 | 4,474 | 4,845 |

## The speed targets

Old is [the baseline](baseline.md), `c04e5f1`. New is `f460eb4`, or `c243379` where marked †. Garage is 2.2.0, with three copies, fsync on and no NAT.
They ran in turn, one lab to a machine. Three figures in a cell are seeds 1, 2 and 3. The machines are Linux VMs with 8 cores and 32 GB, whose speeds vary by up to a factor of two;
`idle-64mb` and `restore` had two, with `--shards` and `--routers 3`. No run of Keyroute had a violation. Two, marked \*, were invalid: the lab delivered
1% of packets over 5 ms late. [The full size](#the-full-size) has the full size.

```sh
go build -o bin/ ./cmd/...
sudo scripts/compare workloads/WORKLOAD.json OLD NEW [GARAGE] -- OPTIONS
```

### On idle lines

| Measure | Workload | Target | Old | New | Garage | Verdict |
|---|---|---|---|---|---|---|
| 64 MB PUT, slowest of three † | `idle-64mb` | 30 s | 28.7, 28.6, 28.3 s | 28.6, 28.8, 28.6 s | 83.4, 84.0, 84.7 s | Met |
| 64 MB GET, slowest of three † | the same | Garage's | 15.4, 10.9, 9.3 s | 9.8, 9.5, 9.3 s | 10.9, 10.3, 11.1 s | Met |
| A restore's share of the downlink † | `restore` | 85% | 89, 89, 87% | 90, 89, 90% | 88, 89, 92% | Met |
| Uplink bytes per byte of a direct read † | `direct-read` | 1.1 | 1.09\*, 1.09, 1.09 | 1.09\*, 1.09, 1.09 | | Met |
| Cold 100 KB GET, p50 of 16 | `cold-reads --scale 0.2` | 400 ms | 221, 331, 197 ms | 205, 233, 235 ms | | Met |
| Cold HEAD, p50 of 16 | the same | 250 ms | 78, 98, 95 ms | 80, 81, 93 ms | | Met |
| What one's own backup adds to a GET's p50 | `own-backup` | 100 ms | 25, 38, 36 ms | 32, 37, 28 ms | 1,050, 1,118, 1,178 ms | Met |
| That backup, of 120 MB | the same | | 52, 52, 52 s | 52, 52, 52 s | Unfinished after 88 s | |
| The last of 200 gateways has 20 MB | `flash-crowd` | 60 s | 60 s, no figure, 64 s | 43, 39, 50 s | | Met |
| Mean host at rest, share of a core | `at-rest --scale 0.25` | 0.5% | 0.24, 0.34, 0.31% | 0.22, 0.23, 0.16% | | Met |

In old's second `flash-crowd` the object was stored too late for the crowd. In `idle-64mb` the gateways sent 1.23, 1.16 and 1.10 bytes for each byte written,
counting what they acknowledged or relayed for others (old 1.26, 1.26, 1.44; Garage 2.4). [What a host costs](#what-a-host-costs) has a host's other costs, and slow disks.

### A bucket of a million objects

`million-objects --no-audit`, with 20 ms between homes.

| Measure | Target | Old | New | Verdict |
|---|---|---|---|---|
| A fresh gateway's first page | 60 s | 13, 18, 19 s | 15, 13, 15 s | Met |
| Later pages of 1,000 keys, p50 | One round | 35, 60, 56 ms | 35, 32, 34 ms | Met |
| Largest gateway's memory | | 332, 343, 324 MB | 363, 331, 343 MB | |
| Largest host's memory | 60 MB | 842, 840, 1,134 MB | 55, 51, 52 MB | Met |
| Filling it, from 64 gateways | | 19, 16, 19 minutes | 14, 11, 13 minutes | |

[What a host costs](#many-gateways-filling-one-bucket) compares the filling with 0.1's, and has a faster fill that passed 60 MB.

### While lids close

| Measure | Workload | Target | Old | New | Verdict |
|---|---|---|---|---|---|
| 2 GB PUT † | `lids-2gb` | 85% of the uplink: 941 s | 853, 926, 851 s | 851, 927, 865 s | Met |
| 2 GB GET † | the same | Completes | 744 s, 671 s, cut short | 284, 435, 295 s | Met |
| Writer's uplink bytes per byte † | the same | 1.1 | 1.07, 1.07, 1.06 | 1.07, 1.07, 1.07 | Met |

| `evening-peak --scale 0.05` | Target | Old | New | Garage |
|---|---|---|---|---|
| On time | 99.0% | 99.82, 99.53, 99.69% | 99.97, 99.77, 99.99% | 87.3, 69.7, 84.6% |
| By bytes | 97% | 99.5, 97.9, 98.2% | 100.0, 99.8, 99.8% | 75.8, 52.9, 77.3% |
| Stale reads | None | None | None | 39, 10, 6 |
| Largest host's memory | 60 MB | 59, 52, 56 MB | 44, 41, 44 MB | 207, 229, 208 MB |
| Busiest host's share of a core | 5% | 1.8, 2.0, 2.0% | 1.4, 1.4, 1.4% | 1.2, 1.1, 1.2% |

Garage has its default timeout there. In separate runs it was 70.3, 52.8 and 80.0% on time with `--set rpc_timeout_msec=5000`, and 79.5% with 2000 and seed 1: a shorter
timeout mostly turns its waits into errors. The stale reads are the lab's count, and their cause was not traced; clocks here differ by up to 2 s.

### Capacity, and past it

`evening-peak --scale 0.05 --no-faults --no-audit --duration 30s --rate R`, 50 devices.

| R | Offered | On time: Garage | new |
|---|---|---|---|
| 0.5 | 39/s | 93.8, 94.1, 95.5% | 100, 99.9, 100% |
| 1 | 75/s | 95.4, 93.5, 94.3% | 100, 99.96, 99.96% |
| 1.5 | 111/s | 91.1, 85.8, 92.0% | 100, 99.97, 99.97% |

| R | Offered | On time: old | new | Answers on time a second: old | new |
|---|---|---|---|---|---|
| 3 | 222/s | 96.8, 92.0, 94.9% | 99.7, 99.3, 99.95% | 214, 205, 210 | 221, 221, 221 |
| 4 | 294/s | 88.3, 87.4, 88.3% | 98.9, 98.5, 98.7% | 260, 259, 259 | 291, 292, 289 |
| 8 | 588/s | 73.2, 72.3, 70.5% | 91.1, 92.5, 93.1% | 431, 425, 414 | 536, 544, 546 |

New's capacity at 99% is between R = 3 and 4. Garage reached 99% at no rate tried, so the target of twice its capacity is met, but there is no ratio to give.
Its own limit of throughput was not found.

At R = 8, twice new's capacity or more, answers on time are still rising, so the target of 80% of their peak is met. There 83–90% of its misses are refusals, which take
0.3 s at p50. These clients do not retry. With clients that do, the target is **missed** for writes in one run of three, and when the load comes from many quiet gateways:
[Past capacity](#real-clients) has those, and higher rates.

### Other workloads †

One run of new each, on 32 cores, at the workload's own size, with `--seed 1`. mesh.md has `hard-nats`.

| Workload | On time | By bytes | Most misses |
|---|---|---|---|
| `homes-asleep` | 99.46% | 98.3% | Every copy asleep. |
| `write-heavy` | 99.46% | 95.3% | Late answers. |
| `deep-buffers` | 99.38% | 98.6% | Late first bytes. |
| `lids-at-once` | **88.16%** | 87.6% | No index quorum: no seat has time to move. Old, on two machines of 8 cores, had 87.39%. |
| `contended` | **85.47%** | 84.1% | No index quorum and late first bytes; it has two partitions of 20 s. |

## Past capacity

S3 says what is refused, and when. "Old" is `8073cfd` and "new" `568dbbc`, which differ in more than shedding.
Each figure is one run on a Linux VM with 8 cores and 32 GB, unless it says otherwise. Late and refused are counts for the run.

### Reads

```sh
sudo bin/keyroute-lab run workloads/evening-peak.json --scale 0.05 --no-faults --no-audit --duration 30s --seed 1 --rate R
```

| R | Offered | On time: old | new | GETs on time: old | new | Late: old | new | Refused: old | new | A preview's p99: old | new |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 7 | 515/s | 426/s | 484/s | 181/s | 239/s | 1,428 | 138 | 1,247 | 777 | 3.5 s | 1.3 s |
| 10.5 | 771/s | 582/s | 669/s | 217/s | 303/s | 1,748 | 257 | 3,927 | 2,812 | 6.1 s | 1.5 s |
| 14 | 1,030/s | 742/s | 830/s | 255/s | 342/s | 1,879 | 675 | 6,743 | 5,330 | 4.9 s | 2.1 s |

The [capacity](#capacity-and-past-it) is between R = 3 and 4. Answers on time keep rising past it, partly because nearly half the
requests are HEADs and LISTs, and more readers mean more cache hits. New's refusals take 0.25–0.28 s at p50 and at most 0.75 s at p99.

`overload --scale 0.05 --rate 1.5 --seed 1 --no-audit` goes from 555/s back to 225/s. In the first 5 s after that, new answers 219 of
221 a second on time, and old 204. With lids closing, `evening-peak --duration 120s` had no `SlowDown` at `--scale 0.1`, nor at `--scale 0.05 --rate 2`.

### Relays as the limit

The same command with `hard-nats.json --scale 0.2`. Old is past its capacity even at the workload's own rate.

| R | Offered | On time: old | new | Late: old | new | Refused: old | new | A photo's p99: old | new |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 48/s | 35/s | 48/s | 385 | 7 | 2 | 0 | 9.5 s | 1.4 s |
| 2 | 93/s | 51/s | 87/s | 854 | 84 | 390 | 79 | 33 s | 4.7 s |
| 4 | 184/s | 97/s | 158/s | 998 | 326 | 1,607 | 441 | 38 s | 4.4 s |

Here 43–52% of the misses past capacity are still late answers.

### Writes

At about twice the capacity, 158 requests a second, old answers 103 on time and new 116. Old has 2,211 late or unfinished and no refusals;
new has 438, and 1,260 refusals that take 0.15 s at p50.

```sh
jq '.time.drain_s = 10 | (.streams[] | select(.op == "put" or .op == "multipart").rps) *= 6' workloads/write-heavy.json > w.json
sudo bin/keyroute-lab run w.json --scale 0.2 --no-faults --no-audit --duration 40s
```

### Real clients

On 5 cores of a Linux VM with 32 cores of AMD EPYC, shared by up to three such labs, with disks in memory; [the clients' versions](#s3-clients). Six gateways ask for 90 photos
a second, about twice what four uplinks carry. The seventh stores and fetches a file of 40 MB and 40 of 250 KB. Here new sheds as `f460eb4` does.
An answer is on time within 1.16 s of its first attempt.

```sh
sudo bin/keyroute-lab up workloads/four-homes.json --preload &
sudo scripts/crowded-clients nodes.json --attempts 3
```

| The others try three times, and keep adding requests | Old, one run | New, three runs |
|---|---|---|
| Their answers on time | 18.9/s | 36.0, 35.9, 35.0/s |
| Their late answers | 20.9/s | 0.9, 1.0, 1.0/s |
| `aws s3 sync`, down | **fails**, 15 files missing | 23–42 s |
| rclone, down | 105 s | 17–20 s |
| restic, restore | 22 s | 16–17 s |
| aws and rclone, up | 37 s and 43 s | 30–35 s and 39–41 s |

The most on time at any rate tried was 36.6 a second, with `--attempts 1`, so new keeps 96–98% of its peak. No client lost a file in any run of new.

| New, with other options | The others' answers on time | Without retries |
|---|---|---|
| `--put --rate 10.5 --size 20`: the others write, at twice the capacity | **24.6**, 27.7, 25.7/s | 31.0/s, at `--rate 8` |
| `--rate 3 --size 20`, with 31 gateways in the workload | **29.8/s** | 42.8/s |
| `--rate 1.5 --size 20`, with 61 (on `10af981`) | **24.0/s**, and 31.1 late | not run |

Writes keep 79–89%. The last two rows miss the target of 80%: a gateway that is asked so seldom cannot be told from a backup client, so its retries are served.

With `--rate 0`, and the workload's lines at 20 Mbit/s both ways, at 4 Mbit/s, or at 4 Mbit/s down with three homes in four behind symmetric NATs,
all clients passed on `568dbbc` with no `SlowDown`.

## Recovery under load

All at full size, on Linux VMs of 8 cores and 32 GB, one run each. Other tenants took up to half of some VMs' time, so the shares vary
from run to run. No run broke a promise. [The journal](peak-recovery.md) has the causes.

### After partitions

```sh
sudo keyroute-lab run workloads/partitions.json --no-audit --report r.json    # with --shards and --shard
```

Two partitions each cut off 30% of homes, from 10 s to 30 s between them. The load goes on. The table has the share on time, by when requests were due.

| Version | VMs | 25-30 s | 30-35 s | 35-40 s | 40-45 s | 85-90 s | Valid |
|---|---|---|---|---|---|---|---|
| `35a0ac5` | 12 | 55.3% | 79.1% | 97.2% | **99.8%** | 100% | no: one VM's packets were 10 ms late |
| `35a0ac5`, `--scale 0.75` | 6 | 50.2% | 71.8% | 98.8% | 100% | 84.1% | no: one VM lost its processors near the end |
| 0.1 | 6 | 0.6% | 0.1% | 0.1% | 0.1% | 0.1% | no: out of CPU |

Version 0.1 also recovered on 12 VMs. On 6 that lose much of their time, this version can still take over a minute.

### The witness's scenes

```sh
sudo keyroute-lab witness workloads/evening-peak.json --seed 2300 --hot 150 --scenes storm,old-disk,power-cut --out w
```

| Scene | Answered, `35a0ac5` on 12 VMs | 99% answered again, under load | 0.1 on 12 VMs | 0.1 on 6 VMs |
|---|---|---|---|---|
| `storm` | 98.2% | 95-99% throughout, as faults go on | 96.0% | 35.5% |
| `old-disk`, in which all hosts restart | 89.3% | 11 s after the restart | not run | 15.5% |
| `power-cut` | 78.0% | 9 s after the second cut | 74.3% | 28.6% |

A second run, with `--length 80s --scenes power-cut,old-disk`, took 22 s and 16 s to answer 99% again.
In the first run's `power-cut`, seven in eight of the failures were requests to a gateway that was itself down. In `old-disk`, over half
were due during two overlapping partitions of 14 s.

### Hosts that are short of CPU

Twenty nodes and the lab share three cores with six busy loops. Each loop has a session of its own, so with Linux's autogroups the whole run gets about 0.4 of a core.
The lab is denied real-time priority. Three runs of commit fa5b955, on a busy 32-core AMD EPYC VM:

```sh
for i in 1 2 3 4 5 6; do setsid taskset -c 4-6 timeout 600 sh -c 'while :; do :; done' & done
sudo setsid -w setpriv --bounding-set -sys_nice --inh-caps -sys_nice taskset -c 4-6 bin/keyroute-lab witness lab/witness/small.json \
  --seed 71 --length 30s --scenes bedtime,storm,empty-disk --env KEYROUTE_LOG_LEVEL=debug --out w \
  --set timers.generation=30s --set timers.collect_grace=30s --set timers.repair_wait=60s --set timers.reconcile=30s
```

| Seats agreed after | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `bedtime` | 20.2 s | 37.0 s | 21.9 s |
| `storm` | 21.1 s | 25.2 s | 24.7 s |
| `empty-disk` | 20.0 s | 33.3 s | 46.4 s |

The promise is 60 s. The times include the wait for requests still running, which was 10 to 32 s. [The journal](index-seat-change.md#hosts-that-are-short-of-cpu) compares the program before.

### What no quorum can answer

| Workload, `--seed 1`, on one VM | On time | Misses | With no majority or no copy in reach |
|---|---|---|---|
| `contended` | 85.2% | 4,518 | 4,182 |
| `lids-at-once --scale 0.3` | 97.9% | 181 | 181 |

The last column counts, from `--history`, misses during a fault whose gateway got no answer for that bucket until the fault ended, and for
`lids-at-once` also reads refused because every copy slept.

## What a host costs

Old is `8073cfd`. Memory is the resident size, of which 20 MB is the program. The machines are Linux VMs with AMD EPYC cores.

### At rest

[The speed targets](#the-speed-targets) has a host with one thread, the lab's default. A real laptop has more:
`keyroute-lab run workloads/at-rest.json --scale 0.25 --no-audit --env GOMAXPROCS=8`, with seeds 1, 2 and 3, on 8 cores shared by four runs.

| The target is 0.5% | Old | `714b4f0` |
|---|---|---|
| Mean share of a core | 0.52, 0.53, 0.48% | 0.30, 0.31, 0.28% |

A host then has 30 to 33 MB.

### With many gateways

`evening-peak.json` with the `others` raised to 9,940, and `--scale 0.25 --duration 75s --no-audit`: 150 laptops and 2,500 gateways, so each laptop
is the door for more gateways than at full size. The builds ran in turn with seeds 1, 2 and 3 and `--dir /dev/shm`, on 32 cores that they kept 65 to 93% busy.
Old's first run (†) overloaded the machine, and is invalid. Lids close five times as fast as in a whole run.

| | Old | `3148294` |
|---|---|---|
| Peak memory, highest; the target is 60 MB | 65†, 72, 67 MB | 48, 49, 50 MB |
| Peak memory, median | 44†, 42, 44 MB | 42, 40, 42 MB |
| Mean share of a core | 3.6†, 4.8, 5.0% | 4.4, 3.3, 4.0% |
| Highest share of a core; the target of 5% is **missed** | 6.9†, 13.8, 12.2% | 11.0, 11.4, 11.1% |
| On time | 52.94†, 99.09, 98.52% | 99.13, 99.46, **95.31%** |
| Late first bytes, of 28,000 requests | 532†, 131, 262 | 143, 43, 373 |
| Refused for want of an index quorum | 12,450†, 69, 63 | 39, 53, 876 |

All the lab's gateways are one member's. A roster of 4,000 members takes up to 10 MB, which these figures mostly lack.

### Full, slow, cold disks

```sh
sudo bin/keyroute-lab drill workloads/full-disks.json full --dir /dev/shm [--keyroute OLD]
```

Six laptops each have 15 partitions of 48,828 records, which is a share of 50 million and makes a file of about 600 MB. Each has up to 400,000 blocks,
the number on a full 300 GB disk, but of one byte each. Their disks take 10 ms for a seek or a flush, pass 80 MB/s and reorder nothing. Members send the
evening peak's 2.5 requests a second for each laptop, and none repeats another. GETs and PUTs are of 100 KB.

With so few homes a laptop has 850 seats, not the 9 of the full size, and 15 at most have records. That adds work to every start and lid.
One run each, on 3 cores of a shared machine. New is `5e91c87`.

| | Old | New |
|---|---|---|
| From a cold start of all six until every full partition serves | 11.3 s | 12.7 s |
| In the second minute: the busiest disk | 94% | 59% |
| HEAD, p50 and p99 | 309 ms, 1.0 s | 91 ms, 0.4 s |
| GET | 642 ms, 1.3 s | 283 ms, 0.6 s |
| PUT | 2.2 s, 5.2 s | 0.7 s, 1.7 s |
| From a lid closing until all its seats in full partitions have moved to a standby | 14.1 s | 5.7 s |
| Highest memory until then | 56 MB | 43 MB |
| A laptop that has lost its index of 330 MB copies, in 1, 2 and 3 minutes | 13, 30, 47 MB | 4, 14, 37 MB |
| HEAD, GET and PUT meanwhile, p50 | 0.9, 1.4, 5.1 s | 0.2, 0.4, 1.5 s |
| Requests that failed, of about 2,700 | 1 | 0 |
| Highest memory meanwhile | 115 MB | 56 MB |

A copy is slow for the two minutes in which its sources read their files into the page cache. The receiver's disk is then the limit, at about a partition a minute.

### Many gateways filling one bucket

```sh
sed 's/"objects": 1000000/"objects": 40000/' workloads/million-objects.json > fill.json
sudo bin/keyroute-lab up fill.json --preload [--keyroute OLD]                   # from "all are ready" to the last object
sudo bin/keyroute-lab drill fill.json crowd --dir /dev/shm [--keyroute OLD]     # then a minute on the slow disks above
```

64 gateways keep 128 PUTs of empty objects in flight. The builds ran in turn on a shared machine. New is `5e91c87` on 6 cores for the fast disk,
and `871230d` on 3 for the slow ones.

| | Old | New |
|---|---|---|
| Fast disk: 40,000 objects | 37.1, 35.2, 38.1 s | 24.1, 23.9, 24.3 s |
| Highest memory | 68, 69, 69 MB | 51, 51, 53 MB |
| Slow, cold disks: PUTs in the first half minute | 972, 1,040, 1,135 | 1,100, 1,043, 998 |
| In the second | 1,261, 2,176, 2,151 | 1,614, 1,598, 1,578: **fewer in two runs of three** |
| Highest memory | 71, 88, 97 MB | 54, 53, 53 MB |

A longer fill **misses the 60 MB** on the first seat, which also feeds the standbys. 200,000 objects took 132 s in one run, with 68 MB there and 53 MB at most
on the other hosts. A seat that is far slower than the rest queues up to 2,048 requests: with too few cores, and before `5e91c87`, one reached 161 MB.

## S3 clients

Measured on a Linux VM with 32 cores of AMD EPYC and 128 GB, busy with other work. A range is two runs, and any other figure one. The clients are
aws cli 2.36, boto3 1.43, rclone 1.73, restic 0.18, s3cmd 2.4, and Debian 12's duplicity and s3fs.

### Through a 20 Mbit/s line

The lab holds 24 laptops in 9 homes. The gateway is in a home of its own behind NAT, about 60 ms from them.

```sh
go build -o bin/ ./cmd/... && go test -c -o bin/e2e.test ./e2e
sudo bin/keyroute-lab up workloads/evening-peak.json --scale 0.04 &
# With the credentials and a gateway's namespace from nodes.json:
export AWS_ENDPOINT_URL=http://127.0.0.1:7476 AWS_REGION=keyroute AWS_ACCESS_KEY_ID=… AWS_SECRET_ACCESS_KEY=…
cd e2e
sudo -E nsenter --net=NAMESPACE ../bin/e2e.test -attach -test.run '^$' -test.bench Clients -test.benchtime 1x
sudo -E nsenter --net=NAMESPACE ../bin/e2e.test -attach -test.run 'TestClients$' -test.parallel 1 -test.v
```

| Client, at its default concurrency | 100 MB file up | down | 300 files of 20 KB up | down |
|---|---|---|---|---|
| aws cli | 44.3 s (18.1 Mbit/s) | 15.2 s (53 Mbit/s) | 9.5–13.7 s | 7.0–7.5 s |
| rclone | 44.4 s (18.0 Mbit/s) | 21.4 s (37 Mbit/s) | 21.3–23.2 s | 14.0–14.4 s |
| restic | 47.5 s (16.8 Mbit/s) | 11.7 s (69 Mbit/s) | 5.7–6.7 s | 5.6–7.0 s |

Large uploads fill the line. Downloads draw on several homes' uplinks at once. Small files are bound by round trips:
rclone moves only four at a time, and `--transfers` raises that.

The second command has all seven clients back up, change, sync and restore 36 files (19 MB), and compares every byte.
All pass: duplicity in 23 s, rclone 30 s, boto3 34 s, s3cmd 37 s, the aws cli and restic 41 s, and s3fs 84 s.

### A 2 GB file in the demo

```sh
go test ./e2e -run TestLargeFile -large 2000000000 -v
```

The aws cli stores it in 27–35 s and fetches it in 16–18 s, byte for byte, with all 15 nodes on one machine and no direct
paths. The gateway's peak resident memory is 114–122 MB, and the highest host's 81–98 MB.

### The handler alone

`go test -run '^$' -bench Handler -cpu 1 ./internal/s3` gives 4.3 µs for a HEAD, signature included, and 101 µs for a
listing of 1,000 keys.

## What the lab costs

| Figure | Value | Command | Hardware |
|---|---|---|---|
| Making 1,000 devices | 2.1 s | `go test ./lab/netem -run - -bench Start -benchtime 1x` | 32 cores of AMD EPYC, 128 GB, Linux VM |
| Router CPU per packet, in batches of eight / singly | 7.8 / 13.1 µs | `go test ./lab/netem -run - -bench Routers -benchtime 4x` | the same |
| `evening-peak` at a quarter size | 8 minutes; 1.4 cores of lab beside 4.2 of nodes; packets 0.3 ms late at p99 | `keyroute-lab run workloads/evening-peak.json --scale 0.25` | the same |
| `evening-peak` at full size | 9 minutes; 16 cores of lab beside 21 of nodes; packets 1.1 ms late at p99; clock uncertainty 18 ms | the same with `--shards` and no `--scale` | 12 Linux VMs of 8 cores and 32 GB |

Start-up is the peak: allow a core for every ten processes.

## What the lab's checks cost

On 32 cores of AMD EPYC with 128 GB, in a Linux VM.

| Check | Figure | Command |
|---|---|---|
| Comparing a 140 KB reply with its version | 6.9 GB/s on one core | `go test -run - -bench Verify ./lab/load` |
| A simulated `evening-peak` history of 591,459 records, with listings as single reads | 0.20 s on 4 cores | `go test -run - -bench Check -cpu 4 ./lab/history` |
| A simulated `contended` history of 31,915 records, 30% of its writes failed | 8 ms on 4 cores | the same |
