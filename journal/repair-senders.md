Packages: repair. Release: 0.1. Status: current.

# Which survivor sends a lost block

## Problem

Each lost block has two survivors. A home of five laptops shares five times as many volumes with the lost home as a
home of one, on the same uplink. And a quarter of pairs of homes need a relay, which spends a second uplink.

## The model

`keyroute-lab repair`: 4 TB as a fluid, 10 Mbit/s a home, the median of 10 seeds.

| Sender | Hours | Busiest home over the mean | Relayed |
|---|---|---|---|
| The better-ranked | 13.3 | 3.27 | 28% |
| Half each | 11.5 | 2.83 | 27% |
| Whichever is free | 6.3 | 1.54 | 28% |
| Whichever is free, but direct first | 10.0 | 2.47 | 13% |
| Direct first, unless that home is the larger (tried, not kept in the model) | 8.1 | 1.99 | 21% |

No fixed split will do, so the receiver orders each block from whichever source is free. That also sends each block once
with no agreement between the survivors, and shows the receiver how many copies each block has.

## Relays

I built direct-first, to save uplink; it is the parent of 438852e. The model then showed that it breaks the bound on the spread.
But simply using relayed sources was the worst for live requests. `small-dark-home` under load, two runs each, all
from one commit (4bfd454) and on 8 cores:

| Repair | On time | p99, ms | Last block, s |
|---|---|---|---|
| No loss | 100%, 100% | 773, 756 | |
| Direct first | 99.79%, 99.44% | 994, 1,059 | 164, 169 |
| Any source | 98.34%, 97.20% | 1,437, 1,975 | 154, 154 |
| **Any source, yielding at the relay** (e0e745a) | 99.86%, 99.92% | 929, 911 | 161, 158 |

The late requests were nearly all from gateways behind symmetric NATs. A relay forwards at once, whatever the class, so
repair yielded on its sender's line and competed as an equal on the relay's. It now has its own window on such routes, which
shrinks at 6 ms of queue.

I nearly threw that window away. Tried first with direct-first, it made one run no better (99.83% against 99.95%) and
25 s slower: the only relayed blocks were then those with no other source. It pays only when a slow relayed order leaves the
rest to the other survivor.

## What it cost

On idle lines the lab's repair got slower: 46 and 80 s, against 32 s for direct-first without the window, and the uplinks'
share from first block to last fell from 68% to 29-43%. The likely cause, not confirmed: the relays are busy with their own
repair, so a relayed order trickles, and with volumes of two or three blocks each order is also the last. A real volume has
5,000. I kept the choice that is best for live requests. Racing a slow last order would cure the tail, at the price of
sending some blocks twice.

The p99 under load still rises by 17-27%. In the minute between the loss and the verdict, previews' p99 is
unchanged, so the rise is repair's own.

## Smaller findings

- Moving eight volumes at once in place of four raised the idle share from 57% to 68%, in one run each. The disks were also
  changed to memory between the two.
- An order refused as busy went straight back to the same source, as the other's workers had found nothing and left. They now wait.
- Sorting by copies was not enough for "fewest first": a second order, of safer blocks, could reach the sender before the first.
- A writer that changes volume leaves a block behind under the same ID. The audit counted it as five or six homes of the live
  block, and called its repair needless. Blocks are now named with their volume.
- Giving a retired laptop its weight back moved twice its fair share. Writers had favoured its volumes, so that is no
  stand-in for a new home. The drill now keeps a home out of the preload.
