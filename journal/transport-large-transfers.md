Packages: rpc. Release: 0.2. Status: current.

# Large transfers that crawled, stuck or used one uplink, and cold reads that waited

Lab runs are on 8-core virtual machines, or on six cores of a shared 32-core one. "Before" is `8073cfd`. "Without" is `e88b8b0`
with this entry's changes taken out, so it has the other work of the time. Most causes came from a temporary log, once a second,
of each sender's rate, windows and gauges, and from the debug log of slow reads.

## 1. An upload that stayed at 1 MB/s (748f558)

**Symptom.** Rarely, the film's preload took over eight minutes on unshaped lines.

**Evidence.** Ten uploads at once on a quiet machine never did it, nor on three cores. Forty uploads, beside a real-time process that
took three of the eight cores for up to 80 ms at a time, did: one sender made 0.6 MB/s, second after second, with a pacer that
allowed 20, no queue at its references, a window of 35 KB, and 38 ms of *inherited* queue on the flow.

**Cause.** A flow's first receipt takes whatever queue the uplink shows for part of that peer's delay, and expects to see it drain. If
the references were only late, there is nothing to drain. The remainder looks like a queue beyond the uplink, and the window
settles where rate = 24 KB ÷ (that queue − 15 ms): 1 MB/s at 39 ms. No cut shortens it, and it lives as long as the flow.

**Fix.** What the uplink no longer shows fades in half a second. On simulated 100 Mbit/s lines, 5.9% of the line for good became 99.9%.
The tests of a slow peer and a slow relay gave the same figures as before. The original eight-minute run left no trace, so that it had
this cause is an inference from the rate and the persistence.

**Wrong guesses.** The pacer's estimate of the line, and a relayed forward hop. The slow senders had high estimates and direct paths.

**Not done.** A route that really lengthens still looks like a queue for up to 20 minutes. Taking a new base when a cut does not help
would also fire at a shared relay, whose queue is other people's, and ratchet it up. That was reasoned, not built.

## 2. Waiting for the processor looked like a queue (698074e)

Arrivals were timed when the process got to them. They are now timed by the kernel's stamp, on Linux. There is no change on the wire.

| | Before | After |
|---|---|---|
| Simulated, everyone reads its socket up to 80 ms late: share of a 20 Mbit/s line | 37% | 100% |
| The same, 100 Mbit/s | 6% | 99.5% |
| The forty uploads of 60 MB above, with step 1's fix too; two seeds | 28.5, 36.1 s | 16.3, 18.6 s |
| Every core taken 57% of the time, in spells of up to 80 ms: 64 MB GETs | 34, 59, 30 s | 15, 16, 16 s |
| The same, PUTs | 72 s (the load ended before the other two) | 47, 49, 39 s |

The lab called the later of those two runs invalid. Ordinary load did not reproduce the symptom: beside 16 busy loops on four cores, the PUTs took 28 to 29 s before the change. What is left in
the last rows is that a stopped sender sends nothing. Bridging that would take a standing queue as long as the stall, in the household's line.

## 3. Reads that failed or stood still while a copy was awake (e7ffe90)

These came from reading the code. Each has a test in `internal/block/stuck_test.go` that failed before.

| Case | Before |
|---|---|
| A hot block whose holders sleep, and whose cache says once that it is busy | The cache was never asked again or queued at: 45 s, then 503. |
| The next block of that object | The cache was not asked at all: "asleep". |
| A block that has waited its turn behind others, when its source has a short outage | Its 20 s of patience had run from the start of the read, so the answer was cut. |
| A stand-in that misses one call | Only holders were asked again, so the answer was cut. |
| A hot range at holders with long queues | It waited 45 s for sharers, and parts of blocks are never shared. |
| Two requests far apart in one hot object | The later waited for as long as the earlier lasted. |

The first is exactly what sixteen GETs showed with 4,000 gateways, and the third fits the 2 GB GET that was cut short. Neither run
was repeated, so neither is proved. Two runs with 500 MB each way while 45% of lids closed both completed.

## 4. 64 MB GETs slower than Garage's

`idle-64mb` with nine readers in turn gives more samples. Before, 11 of 54 GETs took over Garage's worst of 11.6 s, and the slowest 29.5 s.
There were four causes.

1. **Relayed holders stood idle** (e7ffe90). A relay was priced at up to 1.5 s, and a direct holder's queue at no more than the three
   pieces on order, however many reads waited for it. Counting those took a test from one uplink's 13.9 s to under 45% of that.
2. **All paths took one relay** (d52e919). They choose at the same instant, before any load shows, and did not move during a transfer. The
   receiver now parts two that have shared an uplink for 0.4 s. In the mesh simulator, 15 relays carried more than one sender before, and none after.
3. **The two ends traded relays for ever** (d52e919). Each follows the relay that it last heard by, so two different choices chase each other, and
   each change starts the flow afresh. The test for the second cause found it. Remembering only the relay just left failed, as three can circulate;
   and a hold of a second made parted transfers play musical chairs. One end now holds still for 0.4 s.
4. **A receiver cut its credit for 10 s** (f894594) when three senders overflowed their own lines at the start. A first cut now lasts a second.
   A simulated download went from 33% of its downlink to 59%, of a possible 60%. Sixteen senders into a narrow downlink lose 2.9% for 2.2%.

With the first two, 1 of 54 was over, at 13.2 s, which showed the fourth. With all, on four new seeds, the slowest of 36 took 10.3 s. By then
the mesh could also punch between symmetric and port-restricted NATs, which shares the credit for that last figure.

## 5. Cold reads (e7ffe90)

Since 6cdfe3f a reader waited for the cache's answer before it pulled from a host. The cache is nearly always a first contact, and the traces
showed up to 130 ms between a holder's offer and the pull. At peak that wait pays for itself ([peak-block.md](peak-block.md), step 3), and a
cold gateway cannot know whether it is peak. A host can: it is asked about every read of its blocks, those that caches serve too. It now says when
it has uplink to spare, in a field that hosts left unused, and takes a pull that asks for nothing else.

| p50 of 16, `cold-reads --scale 0.2` | Seeds 1 to 3 | Seeds 4 to 6 |
|---|---|---|
| `baseline` | 202, 222, 211 ms | 272, 251, 224 ms |
| Before | 268, 337, 284 ms | |
| After | 206, 245, 227 ms | 221, 242, 200 ms |

## 6. The film (e88b8b0, 667b347)

Striping would give it more uplinks and lose it every night ([volumes-striping.md](volumes-striping.md)). But a player is predictable, so the gateway
fetches its next two blocks early. Six viewers of one film at `--scale 0.1 --rate 2 --no-faults`, ranges on time:

| Version | Film | Compared with |
|---|---|---|
| Six blocks held beside the cache (e88b8b0) | 92, 91, 94% | before: 46, 37, 89% |
| Within the cache's 4 MB, each dropped once read (5c9d1b1) | 83, 63, 89% | without: 63, 94, 28% |
| Within it, each kept until its room is needed (667b347) | 74, 95, 93% | without: 53, 65, 29% |

The first broke the workload's limit on memory, which I had overlooked. The last two rows leave out the HEAD and LIST streams. Which volume
the film lands on is random, and moves a run more than the version does.

Part of the gain is particular to this workload. At twice the rate its viewers ask twice as often but play no faster, so many ranges are
repeats, which now cost no uplink. Viewers who really want more than three uplinks have are still late.

"Every copy asleep" was left alone. Only more copies would help, and a nap must not set off copying.

## What it cost

| | Without | With, at f894594 |
|---|---|---|
| `evening-peak --scale 0.1 --rate 2 --no-faults`, five seeds | 100, 99.99, 99.95, 99.99, 99.97% | 99.98, 99.96, 99.88, 100, 99.98% |
| Its GETs and PUTs alone at `--rate 2.5`, two valid pairs | 99.75, 99.80% | 99.87, 99.75% |
| With faults, 150 s, two seeds | 99.86, 99.92% | 99.88, 99.75% |
| of which every copy asleep, and other misses | 28 and 4, 16 and 2 | 24 and 4, 51 and 6 |
| `restore`, the last pack | 18.2, 17.9, 17.1 s | 17.0, 17.6, 16.9 s |
| `own-backup`, added to a GET's p50 | 32, 22, 40 ms | 36, 37, 29 ms |

The differences at peak are within the spread between runs. One thing is unexplained: beside the six viewers, clips' ranges were later
with fetching ahead in five pairs of six (91 to 99% on time, against 96 to 99.7%), though the whole score was higher in all six.

**A crowd did pay, at first.** `flash-crowd` took 70, 68, 55 and 43 s, against 52 and 42 s without; the lab called four of those six runs invalid, on overloaded machines.
I had let any hot read join a holder's queue after 10 s with no sharer. With that confined to parts of blocks it took 47 and 45 s, and
with step 4's first change and the early asking also kept out of crowds (0fe201c), 43 and 41 s. Turning off the parting of relays as well gave 51 and 46 s, so it stays.
