Packages: block. Release: 0.3. Status: current.

# Pull first, and let the source decline

"Simulated" figures are from the harness in `internal/block/read/evening_test.go`: real calls over shaped lines, without the index, writes or
the mesh. They are one run each unless stated. Pairs are p50/p99 in ms.

## The problem

A GET asked three holders for their queues and then pulled: 65 ms of a preview's 305. An earlier trial had pulled blindly from connected
holders. It won at rest and nothing under load, because a blind pull joins whatever queue is there. The read policy was also 92 constants
whose tests had no bandwidth, so nobody could tell which of them mattered.

## Options

| Simulated preview | Usual evening | Cold, 2.7 times the rate | Evening, 4.2 times | 1 MiB reads on time there |
|---|---|---|---|---|
| Ask, then pull | 143/316 | 208/451 | 217/464 | 87% |
| Pull, and queue wherever it lands | 94/302 | 151/504 | 173/547 | 84% |
| **Pull with a limit, which the source enforces** | 93/293 | 149/406 | 169/444 | 91% |

All three are the same code: the first is `BlindQueue` below zero, the second `BlindQueue` and `Slack` of many seconds. The third needs no switch between
modes. A decline carries the offer that a question would have brought, so under load the same calls become asking first.

The planner plans all of a gateway's reads under one lock. That replaced lanes, tickets and waiters by a loop, oldest read first.

## The bottleneck, step by step

| Symptom, and how it was seen | Cause | Change | After |
|---|---|---|---|
| Lab, cold-peak at 2.3 times: 1,268 races for 7,600 pulls | A queued reply that smaller ones overtake looked stalled | A pull that its source has acknowledged gets its whole stated limit, and the margin grows with the usual queue (b5a63c9) | 2% of pulls at full size at the usual rate |
| Simulated, 4.2 times: previews 100% on time, 1 MiB reads 76%. Traces showed previews overtaking at the only holders of a clip. | A preview sees only the queue ahead of it, not the one that it delays | Offers state the overtaken queue, and small reads count it (b5a63c9) | Large reads 82% to 91%, for 4 ms on a preview |
| Traces with stripes of 1 and 3 KB | Sharing out to the last chunk | At least two chunks (91fe8fe) | Not measured alone |
| Full size, 4 times: 26% of clip ranges refused, with hosts' lines three quarters full | Two overloaded holders cut a large read's limit to 100 ms | That limit applies only when all the hosts that the gateway hears from have queues (0b8124b) | The simulation never showed this symptom: 4 refusals became 2 |
| A seeded test of the planner alone failed 129 of 1,500 cases | A source that stated no queue and then declined, refused or hung always looked better than an honest one with 2 s of queue | Each letdown doubles what the read holds against it (8305108) | 0 of 1,500 |
| Lab, hard-nats: a quarter of pulls raced | Bytes in a relay's queue looked like a second of silence, which skipped the budget | Three seconds for a source that has answered (f61f654) | See the figures |

The first version at full size, with the lids closing in 150 s (4b2991f, which has others' changes to the index and the mesh too):

| | a12b2de | 4b2991f | Target |
|---|---|---|---|
| evening-peak, a preview | 305/725 | 188/471 | 150/400 |
| cold-peak, a preview | 355/803 | 193/457 | 180/480 |
| The same for a private file, whose location the gateway often knows | | 135/369 | |
| A 1 MiB range of a clip | 626/1,365 | 507/1,221 | 350/900 |

## What is left

- **A preview** is about 135 ms of fetching after about 55 ms for the first seat to name the location. Only a location known in advance removes that.
- **A 1 MiB range** is bound by its holders' lines: on average 2.5 are awake, and each is about half in use. Pulls of 8, 12 and 24 chunks, ordered at once or late, all gave
  410 to 418 ms in simulation. It needs more sources, which means spare copies of large objects.
- **Relays** carried 0.13 bytes for each byte. Higher prices for all reads saved 0.04 in simulation, but made large reads later under load (p50 of 1,010 against 930 ms), so only small reads pay more.

## Wrong guesses

- That small reads should be steered to small homes. A price by home size moved nothing; stated queues already do it.
- That asking more sources in parallel matters. It is worth about 25 ms at p99 under load and nothing at rest, so it now happens only under load.
- That a lab at a tenth of the size on four cores measures the reader. At the usual rate it used all four, and the index failed first. Old collapsed there too, at four times the rate.
- That the rewrite would be much shorter. Reader, cache and serving were 2,314 lines and are about 2,400, of which 1,350 are the planner. They now also use spare copies, ranges in caches and measured speeds.
