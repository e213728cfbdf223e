Packages: index. Release: 0.1. Status: current.

# The index under evening-peak

## All 1,024 partitions opened at once

**Symptom.** A 14-host demo answered 503 for 10 to 35 s after each start. The first lab run (scale 0.1) had 42% on time, with 1,336 MB of index
traffic; another had 64%, and 2,195 seat moves.

**Cause.** Three things fed each other. Each host ran all its changes at once, so the one that a client needed waited behind hundreds of empty ones.
Every event made the scheduler reassess every partition. And a ping had a fixed second, so hosts that were only slow lost their seats, while gateways
hedged to all five seats and searched ten candidates at a time. My tests on a virtual clock showed none of it: there, processors and uplinks are free.

**Fix** (efafb7c). Awaited partitions go first and empty ones three at a time. The scheduler looks only at what changed. Patience grows with measured
round trips, and is 2.5 s without a presence hint. Hedges and searches have budgets.

**After.** Scale 0.1, 60 s: 99.99% without faults (22 MB of index traffic), 99.57% and 99.69% with. The mesh and the transport were mended in the same
minutes, so the gain is not the index's alone.

## Hedges against seats that were only far

At scale 0.35, 19% of rounds hedged, close to the budget of 25% that sleepers also need. The wait now allows for how much round trips vary (f1f97b9).

## What is left

In the full-size baseline no request missed for want of an index quorum. Of 522,000 read rounds, 97.3% took under 250 ms and 78 took over 500 ms.

## A big partition stalled its writers

At 1,300 writes a second into one bucket of 839,000 records, all writes stopped for about 45 s. Only newcomers copied ahead; a seat that had fallen far behind
copied under the seal. Now everyone closes large gaps first, or is left out (bb32969). `TestWritesDoNotWaitForALaggingSeatDuringAMove` fails without that.

## A collapse that outlives a partition: a failed attempt

**Symptom.** At full size, with the lab's processors saturated, an 11 s partition left only 10% of HEADs answered until the load stopped.

**Tried.** Late rounds could open twelve new sessions a second from each gateway to search for seats; that is now 1.5 (30cf085), which I did not measure alone.
Then one round for each stuck partition went on asking while new ones waited for it (3859b2a). One run of each, on three 8-core machines, with
`keyroute-lab witness workloads/evening-peak.json --seed 2300 --scenes storm`:

| | Answered | Full service after the faults end |
|---|---|---|
| `--scale 0.25 --hot 38` | 95.6% | 11.4 s |
| the same, with the scout | 96.0% | 9.9 s |
| `--scale 0.4 --hot 60`, which overloads the machines | 58.1% | 51 s |
| the same, with the scout | 53.3% | 35 s |

That is no clear gain, so the scout is out. A gateway sends few requests to any one partition, so there is little to share. I did not find what sustains the collapse.
[The cause](peak-recovery.md) was found later, mostly in the mesh.
