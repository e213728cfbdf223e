Packages: block, repair. Release: 0.5. Status: current.

# Members' lines, through brokers

**The problem.** Cold reads stopped at 3,400 requests a second, against 4,150 that the hosts' uplinks allow. Only more lines could move that, and thousands of members have an idle one.

## How a reader finds a lender

Only the last was built. The others' costs are counted on paper, for 600 laptops and 1,000 lenders of 40 volumes.

| Option | A read's extra round trips | Why not |
|---|---|---|
| A flag in the roster, a ranking by hash, and presence | None | Every change of mind is a statement for 5,000 nodes, and every lid a notice. Each new lender moves data. |
| Each lender tells all eight hosts of each volume | One | 250 hosts for each lender, every lease. A sleeper fools one reader at each. |
| Each lender mirrors one host | One | An eighth of the hosts that a reader might ask know of it. |
| **Each lender tells the first awake host, and takes whole sponsors' volumes** | One, only while hosts are busy | Two calls a lease by day, and about 13 with 30% asleep |

Only small objects are lent. They are a sixth of the store and 72% of the bytes read, so a lent byte of theirs serves 13 times as much.

## When to turn to one

`go test ./internal/block/read -run CityWithLent -city 2 -v` has the real reader on modelled lines, at a quarter of the size. 30% of laptops and of lenders sleep, and each small object has 2.2 lenders. Figures are the share of GETs on time, on two seeds.

| Choice | Rate | On time |
|---|---|---|
| Lenders may be 500 ms later than hosts, as caches may | 7,200 | 95.8, 81.6% |
| 200 ms | 7,200 | 98.2, 87.0% |
| They are weighed with the hosts, with a head start of 250 ms | 6,600 | 98.8, 95.5% |
| 100 ms | 6,600 | 99.0, 97.0% |
| **None** | 6,600 | 98.9, 97.5% |
| 100 ms, and a read pulls from a host while it asks the broker | 6,600 | 96.9, 87.6% |
| 100 ms, and no complaint of a slow lender | 6,600 | 99.0, 97.7% |

The first guess was to treat a lent disk like a cache. But it has most blocks, so it then got every read, and four copies did no better than two.
Waiting for the broker costs a round trip, and gains because no declined pull is sent. Complaints of slowness cost a little under overload, and stay, as one poor line would otherwise delay each reader in turn.

## What the lab found

The first run broke `needless_repair` 63 times. Lenders swapped volumes whenever the counts seemed uneven, as they did after complaints, and when all began at the same moment.
They now swap once a day at most, and only on the word of a sponsor that has run for a day.
A later run of 200 s at 0.04, at 2,600 requests a second, passed the audit with 2.2 lent copies of each small object. Its cores were too busy for its timing to count.

## Where it stands

**The aim of 7,000 requests a second at 99% on time is missed.** By arithmetic, 238 awake lenders would raise the roofline from 4,150 to about 9,300.

The model, as above, once large objects were spread over volumes. `-lent-copies 0` plays it without lenders. It has only GETs.

| Rate | On time without | With | A preview's p50 / p99 without, seed 1 | With |
|---|---|---|---|---|
| 1,500 | 100, 100% | 100, 100% | 125 / 316 | 125 / 306 |
| 3,450 | 99.95, 99.8% | 99.99, 99.98% | 237 / 634 | 198 / 445 |
| 4,050 | 89.5, 84.2% | | 622 / 1,450 | |
| 4,950 | 72.8, 65.0% | 99.9, 99.8% | 687 / 1,681 | 237 / 578 |
| 6,000 | 54.5, 48.3% | 99.6, 98.9% | 752 / 1,904 | 275 / 805 |
| 6,600 | | 98.8, 83.1% | | 299 / 960 |
| 7,200 | | 93.5, 77.8% | | 396 / 1,434 |

At 6,600 the second seed had 71% while readers also complained of lenders behind slow relays. To name no lender that needs a relay gained nothing, and to spare those that serve as relays lost ten points on the first seed.

The lab does worse. `cold-lenders --scale 0.04 --duration 90s --no-audit` has 9 host homes and 14 lenders, and closes its lids four times as fast as life. One run each, on four cores:

| Mean rate, scaled up | Lending | On time | A preview's p50 / p99 | Valid |
|---|---|---|---|---|
| 5,050 | No | 73.3% | 886 / 3,925 | No: its cores were full |
| 5,050 | Yes | 89.0% | 518 / 3,219 | Yes |
| 6,730 | Yes | 78.4% | 785 / 5,126 | Yes |

A member whose lid is shut sends nothing, so these rates are about 0.7 of what `--rate` 4.9 and 6.6 would give, and higher at the start. The gap to the model was not traced. The leads:

- The laptops sent 16.7 MB/s at both rates, which is nearly all that their lines carry. Members' lines sent 14 of about 25 at the lower one.
- Members sent 7 MB/s even with no lending, so about a quarter of all bytes were relayed, against an eighth in the model.
- Under 20 homes no large object is spread.

No run was made at a tenth or above, or with more lenders.

## Figures as the manual once gave them

These show what lending adds to the rate of cold GETs. [The journal](lending.md#where-it-stands) has the commands and the runs.
The aim is 99% on time at 7,000 requests a second, and it is **missed**.

| Measured in | Result |
|---|---|
| A model of 600 laptops and 340 lenders of 50 GB, with 30% of both asleep | About 99% on time up to 6,000 a second |
| The same model without lenders | That ends between 3,450 and 4,050 a second |
| The lab, at a 25th of that size | 89% on time at the equivalent of 5,050 a second |
