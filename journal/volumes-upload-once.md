Packages: block. Release: 0.1. Status: current.

# Upload once, or three times

## The problem

A block needs three copies, and every uplink is 20 Mbit/s. Either the writer's line carries all three,
or the holders' lines carry two. The second is faster for the writer, but spends the hosts' uplinks,
which evening reads also need.

## Options

1. **Once.** The writer sends a block to one holder, which passes it to a second before answering; the
   second sends the third copy behind live traffic. Holders take turns at being first.
2. **Three times.** The writer sends to all holders at once and returns on two receipts. It is in commit
   569749d, behind `KEYROUTE_THREE_UPLOADS=1`.

Both ran in the lab, each run alone on an 8-core virtual machine.

| | Once | Three times |
|---|---|---|
| 64 MB PUT, idle line, 10 homes | 28.2 s | 82.6 s |
| The gateway's peak memory in that run | 59 MB | 125 MB |
| evening-peak, scale 0.1, 90 s: on time, two runs | 99.36%, 99.70% | 99.84%, 99.34% |
| Median PUT of a photo | 580, 512 ms | 451, 418 ms |
| Median 16 MB backup (three in each run) | 12.9, 14.9 s | 21.4, 21.2 s |
| Bytes that hosts sent | 1,402, 1,327 MB | 1,119, 1,070 MB |

The two runs of each are of different commits, before and after the cache changes in
[peak-block.md](peak-block.md).

## Choice

Once. It is three times as fast for the transfer that people wait for, and it keeps a member's own line
usable. It has real costs: a small PUT is about 100 ms slower, for the second hop, and hosts send a
quarter more.

After the first pair of runs it looked as if three uploads would win the headline, 99.84% against 99.36%.
The second pair reversed that. At this scale the score moves by half a point with the luck of which
objects land on three sleepers, so it cannot separate the two.

## What was not built

Holders pass a block on when all of it has arrived, not packet by packet. Blocks are pipelined instead, so
the cost is one block's time, under half a second, at the end of an upload. In return a holder never
forwards bytes that it has not verified.

## What went wrong on the way

- Third copies first went one at a time to each host. The line idled between blocks, the pacer never
  learned a fast line, and after a 2 GB preload 1,765 blocks were still short of a copy (41e0d68).
- A writer that had just seen a holder stall told the next holder to try that one first, and paid the
  stall twice: 600 ms in a test that allows 300 (688c4a0).
