Packages: lab. Release: 0.7. Status: current.

# Where the time goes at full size

## The question for many machines

With 800 laptops, the true index of 50 million records, spinning disks and 1 GB of memory each, where does the time of `town-evening` go: processors, disks, lines or waiting?

One machine holds a tenth of that town. Its partitions then have 11 seats and not 19, and four buckets carry half of the requests. The true index takes about 1.5 GB of disk a laptop, so it needs over 50 machines.

## The run

```sh
keyroute-lab run workloads/town-evening.json --full-store --records 31250 --disks --memory 550 --room --no-audit --any-machines --settle 4m --shards ...
```

This is one run of `89366a3d`, on 59 virtual machines of 8 cores: 800 laptops, 300 gateways and 2,000 requests a second for 360 s, while 35% of the lids close. No reply was wrong. The hosts were not audited.

- **The store is half of the true one,** 25 million records, with about half the memory to match. A first try with all the records filled one machine's 24 GB while it was planted, after about ten minutes.
  Homes are dealt by a machine's speed and not by its disk, and one seat of the largest bucket takes about 4 GB.
- **The run is invalid by the lab's rule.** On 27 machines 1% of the packets were 5 to 46 ms late, and the host of one took half its time. The 11 worst of 70 had been left out, but the theft moves within minutes.
  So the tails are overstated, by an unknown amount.

**99.78% of 719,863 requests were on time,** and 98.0% by bytes. The aim is 99.97%. 1,469 were late, 120 found every copy asleep, and none lacked a quorum.

## The table

Times are in ms. The p90 is of every tenth request, so it rests on few large writes.

| Request | Limit | How that is counted | p50 | p90 | p99 | Last | p50 over the limit | On time, % |
|---|---|---|---|---|---|---|---|---|
| HEAD | 49 | A direct round trip | 86 | 137 | 235 | 5,608 | 1.8 | 99.95 |
| An album's LIST | 54 | A round to most of 19 seats | 138 | 257 | 488 | 4,122 | 2.6 | 99.93 |
| A preview of 140 KB | 87 | A trip, a seek of 18, and three uplinks of 2.34 MB/s | 225 | 428 | 748 | 4,543 | 2.6 | 99.80 |
| 1 MiB of a clip | 216 | The same | 579 | 1,037 | 2,168 | 5,791 | 2.7 | 96.15 |
| An original of 2.6 MB | 440 | The same | 1,050 | 2,303 | 5,964 | 21,626 | 2.4 | 91.11 |
| A PUT of 140 KB | 250 | One copy up the member's line, two trips, and three syncs | 582 | 814 | 1,620 | 5,059 | 2.3 | 99.72 |
| A PUT of 2.4 MB | 1,230 | The same | 3,068 | 4,562 | 12,093 | 16,351 | 2.5 | 95.22 |
| A PUT of 16 MiB | 7,360 | The same | 12,475 | 27,733 | 36,611 | 67,891 | 1.7 | 91.74 |

| Busy, % of the run | Median | p90 | Most |
|---|---|---|---|
| Computing: a laptop, of one core | 5 | 10 | 17 |
| Computing: a gateway | 8 | 11 | 17 |
| On disk | 23 | 42 | 70 |
| Sending: a home with laptops | 32 | 58 | 87 |
| Sending: a member's own line | 23 | 43 | 61 |

| Waiting for | Calls a second | At the caller, mean ms | In the handler | So mostly |
|---|---|---|---|---|
| A seat's read | 21,506 | 88 | 3 | Lines: 49 of distance, and the rest relays and queues |
| A piece of a block | 2,995 | 155 | 15 | The holder's uplink |
| A listing's snapshots | 3,704 | 101 | 7 | Lines |
| A seat's write | 483 | 233 | 203 | The seat's disk |
| A block's write | 64 | 578 | 218 | The member's line, then the holder's disk |
| A freeze; a vote, in a change of seats | 244; 235 | 214; 238 | 162; 166 | The seat's disk |

A handler's mean includes the calls that nobody waited for any longer, so it overstates what a quorum waits. The lids caused 5,487 of the 5,823 changes of seats.
By profiles of 30 nodes, 29% of a laptop's processor time is system calls, 18% reads of the index, and 9% the scrub of the index, which is part of those reads. A gateway spends 34% in system calls and 9% on signatures.

## Why the last were last

| Misses | Cause |
|---|---|
| About 600 late reads of 1 MB or more | More work on few lines. They triple from the first minute to the fourth, as lids close and one or two uplinks are left with an object. |
| About 900 late small reads | 400 came in the first minute, before many lids had closed, and the worst other seconds came in two bursts. Cold connections and stalls of the lab's machines are the suspects, and were not separated. |
| Both kinds | Gateways behind a symmetric NAT were late on 0.37% of their reads, and others on 0.10 to 0.18%. A quarter of all calls were relayed. |
| 120 refusals | Every copy was asleep. |

## What follows

Nothing is full: no processor passed 17%, and the typical uplink and disk were idle for two thirds of the time. **Requests mostly wait**, and take 1.7 to 2.7 times their limits.

1. Large reads wait for the few uplinks that hold them. They are 2% of the requests, and over two fifths of the misses. So spread an object over many homes, and take the quickest.
2. Writes wait for seats' disks, for about 200 ms where two syncs take 60. Those disks commit a change of seats as often as a write, and are scrubbed meanwhile. So make less work for the disk, and let a write go first.
3. Every small read pays about 39 ms over the distance, for relays and queues.

With the aim of 99.97%, 216 requests may miss. Sleeping copies take over half of that.

## The second question for many machines

Bodies now lie in logs, large uploads in stripes, and an epoch has 24 seats. Does the true store of 50 million records fit laptops of 1 GB, and which waits are left in `town-evening`?
One machine can show neither 24 seats nor stripes over 300 homes. The store takes about 1.7 GB of disk a laptop, and up to 4.5 more for the largest bucket, so a machine with 24 GB can hold six.

On 128 machines of 3 cores, `ad94dcfa` planted it in 3 to 20 GB of each disk. The earlier format had filled one, with twice as many laptops to a machine.
But the planting was costly. The first machine took 8 minutes, half had finished after 16, and four had not after 37, while all the others waited. One still had not after 49, when the run was given up. It had cost 339 core-hours, and no request was played. The planter stores each bucket on one core, and the largest has 5 million records.
The 128 shards also keep nearly a core of each machine busy between them. So take fewer and larger machines, and spread a large bucket's commits over the cores first.

## The third question for many machines

No request has been played on the new index, stripes and places among 800 laptops. Do they start, hold their promises and meet the aims there?
A tenth of the store answers that on the fewest machines. The runs with more of it follow, once the planter is quicker.
[The runs](full-size-0.7.md) have an entry of their own.
