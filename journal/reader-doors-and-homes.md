Packages: block. Release: 0.4. Status: current.

# Near capacity: doors, lenders, and the laptops that share a line

## The problem

At 6,000 requests a second the full size was 92.7% on time and 75.5% by bytes, and `cold-peak` at 3,400 was 98.6% and 93.4% (d4b14ed). The hosts' uplinks were blamed.
But that run relayed 124 MB/s, and its 85 or so members' doors have about 210 MB/s between them, from which they also lent. Relays dropped 1.3 million packets.

The simulator had missed this, as it let any member's line relay. So there is now a model of whole replies, in which only doors do: `go test ./internal/block/read -run City -city 3 -v`.
It has the real readers, caches and sources, at 0.4 of the full size with 22% asleep. It has no packets, index, writes or CPU, and its doors are evenly used.
Its first version gave 96.3/86.9% at 6,000 a second, where the real run's last 40 s had about 97/85, and 98.4/91.5% for the cold run.

| At 6,000 a second, before the changes | Share of the line in use |
|---|---|
| Members' doors | 84-87% |
| Other members | 39%, and 14% behind a symmetric NAT |
| Hosts | 84-98%, and 68% behind a symmetric NAT |

Pairs below are per cent on time, and by bytes. **None of this has been run at full size.**

## What was changed

| Finding | Change | In the model, seed 1 |
|---|---|---|
| 31% of the caches held second copies. Gateways kept their own favourites lent, and hosts spread readers over every copy, so none lapsed. Doors lent the hottest blocks. | Hosts name few lenders, those on idle lines first, and all hosts the same ones. Only others' reads keep a block lent (184ba2e). | 96.3/86.9 to 97.6/89.6. Without the order of lines, one variant fell from 96.4/87.3 to 93.8/82.6. |
| With hosts full and doors idle, a fixed price for relays left symmetric hosts unused. | The price follows the relay's load (184ba2e, dd0f7a0). | Cold: 98.4/91.5 to 99.1/93.8 |
| A home's laptops divide its line evenly. An idle one took previews while its sibling's large reads, with two or three sources, waited. Homes of five were 100% busy. | Laptops tell each other their queues, and a small read counts those (dd0f7a0). | Cold: to 99.7/97.5. A clip at the usual rate: 503 to 444 ms. |
| Doors counted only hosts as clients. In the mesh's simulator one door had 11 symmetric gateways, and a quarter had none. | A symmetric node counts as three, and a gateway compares doors for a minute after it wakes. | Not modelled |
| Relays still shed packets at random, from before they had a queue. The delay that set it off includes the neighbours' queues. | A relay that paces sheds only when its processor is behind (dda15c0). | Not modelled |

Comparing doors all the time took a host's traffic at rest from 1,306 to 1,425 bytes a second in the mesh's simulator. As it is, that is 1,376.

| Model, seeds 1 to 3 | cabdba9 | dda15c0 |
|---|---|---|
| 6,000 a second | 95.9/85.7, 98.6/93.7, 96.7/88.6 | 98.0/91.1, 99.6/97.9, 98.7/94.7 |
| Cold, 3,400 a second | 98.1/91.0, 99.7/98.5, 98.5/94.1 | 99.6/97.2, 99.96/99.7, 99.7/98.2 |
| A clip's p50 at the usual rate, ms | 498, 429, 484 | 449, 395, 428 |
| A preview's p50, ms | 122, 116, 124 | 127, 120, 129 |
| Its p99, ms | 347, 310, 337 | 332, 299, 312 |

The price is 4 or 5 ms of a preview's median, 0.06 more bytes for each byte at 6,000 a second, and up to a tenth more calls in the cold run.

## In the lab

Four cores cannot fill lines of 20 Mbit/s. So these are `evening-peak` with lines of 5, deadlines to match and hardly any requests but reads, at `--scale 0.1 --duration 75s`. One run each.

| Build | Seed 1 | Seed 2 | Dropped by relays, seed 2 |
|---|---|---|---|
| cabdba9 | 96.1/86.4 | 87.5/77.8 | 49,991 |
| Lenders, price and doors | 97.2/88.3 | 91.2/81.4 | 31,146 |
| And siblings' queues, and a small first window | | 90.2/80.4 | 37,084 |
| No such window, and no shedding | | 93.4/86.6 | 18,406 |
| That, with the window again | 97.9/90.5 | 94.4/86.4 | 18,499 |

| One run each, on four cores | cabdba9 | With every kept change |
|---|---|---|
| Those slow lines without caches, `--scale 0.12 --rate 0.55 --duration 80s` | 98.1/91.0, and 1.39 bytes a byte | 99.3/96.7, and 1.45 |
| `hard-nats --scale 0.3 --duration 45s` | 97.3/92.9 | 97.8/94.8 |
| `flash-crowd --scale 0.3 --duration 40s` | 18.0 s, and 1.35 bytes a byte | 18.4 s, and 1.41: more is relayed while hosts are full |
| `poor-crowd --scale 0.6` | not run | 99.95/99.97 |
| `busiest-close --scale 0.6` | not run | 99.95/99.92 |
| `evening-peak --scale 0.08 --duration 80s --seed 2`: a preview, a clip and HEAD, p50/p99 in ms | 127/422, 464/1,124, 68/132 | 123/375, 398/928, 65/115 |

The later builds also have other changes of the same hours, and in the last pair the machine was busier for the old one.

## What did not pay

None of these was committed. Model, seed 1, where like runs differ by about a point by bytes.

| Tried | Result |
|---|---|
| A small first window through a full relay | No fewer drops, as above |
| Oldest first at a source, or nearly | A point by bytes at best, and 28 ms more on a preview's p99 at the usual rate |
| Keeping a block at its first read | 95.7/85.5 against 96.0/86.0 |
| Weighing a kept block by the queue that it met | 97.7/91.0 against 97.8/91.2 |
| Ordering a whole large read before any answer | 97.5/90.5 against 97.7/91.0 |
| Doors that never lend | 98.2/91.2 against 97.8/90.7, and more bytes from hosts |
| Leaving open hosts to symmetric readers | 0.2 to 1 point by bytes on three seeds, but the reader would need each host's kind of NAT |
| Favouring clips in caches, and learning their lenders early | A clip's p50 of 401 to 422 ms against 419, for two fifths of the lent previews |

## What is left

- **Doors bound 6,000 a second.** Lines three times as fast there gave 99.2/94.5 against 97.6/89.6, and caches a third larger only 98.2/92.3. Every byte for a symmetric gateway crosses one of the
  quarter of lines that it can reach. Sprayed holes would add more, but the limit on ports allowed 17 in the full-size run.
- **Bytes.** The evening's 1.50 has 0.17 relayed and about 0.04 of spare copies. So 1.32 needs nearly all relaying to go, and by the shares of NATs about half of it has no direct source.
- **A clip in 350 ms.** Five copies of every clip gave 363.
- **The cold film** was not worked on. Its spare copy keeps its holder sending, which takes an even share of the home's line whatever the class.
