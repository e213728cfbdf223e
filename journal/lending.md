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
