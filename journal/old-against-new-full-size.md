Packages: lab. Release: 0.3. Status: replaced by [today's figures](../docs/figures).

# Old against new at full size, and the bottleneck step by step

All runs used Linux VMs of 8 AMD EPYC cores with `--dir /dev/shm` and `--shards`. Rows are in the order in which they ran, on the same 11 (evening) or 10 (cold) machines;
the last cold run had the evening's. So old and new overlap in time but do not strictly alternate. a12b2de runs as one member, which favours it.
Unless marked, the hosts were not audited, but every reply was checked. Pairs are p50/p99 in ms, and the rest is per cent on time.

## evening-peak

| Seed | Commit | On time | By bytes | Worst 10 s | Worst home | Preview | HEAD | Small PUT | Clip | Album LIST | Film | Uplink per byte | Host CPU % | Host MB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | a12b2de | 99.794 | 99.18 | 99.43 | 79.3 | 308/741 | 91/256 | 527/1183 | 645/1383 | 113/397 | 71 | 1.52 | 1.5 | 44 |
| 2 | a12b2de | 99.861 | 99.61 | 99.65 | 99.2 | 313/777 | 87/260 | 520/1128 | 658/1383 | 114/419 | 100 | 1.54 | 1.6 | 44 |
| 1 | b5d9fe3, audited | 99.975 | 99.79 | 99.87 | 99.5 | 145/443 | 68/129 | 280/660 | 511/1205 | 179/374 | 100 | 1.50 | 2.0 | 53 |
| 3 | a12b2de | 99.913 | 99.77 | 99.77 | 99.2 | 299/691 | 86/237 | 503/1035 | 603/1276 | 109/364 | 100 | 1.52 | 1.5 | 44 |
| 2 | b456417 | 99.959 | 99.60 | 99.83 | 97.3 | 148/438 | 69/131 | 280/644 | 487/1155 | 177/372 | 79 | 1.49 | 2.1 | 53 |
| 3 | e703790 | 99.963 | 99.66 | 99.87 | 99.4 | 147/439 | 67/129 | 275/657 | 513/1209 | 175/366 | 99 | 1.51 | 2.1 | 52 |

## cold-peak

| Seed | Commit | On time | By bytes | Worst 10 s | Worst home | Preview | HEAD | Small PUT | Clip | Album LIST | Film | Uplink per byte | Host CPU % | Host MB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | a12b2de | 98.929 | 97.50 | 98.08 | 73.6 | 360/860 | 91/269 | 554/1368 | 731/1552 | 115/385 | 37 | 1.48 | 1.8 | 44 |
| 2 | a12b2de | 99.251 | 98.30 | 98.51 | 98.1 | 364/846 | 90/271 | 549/1229 | 809/2418 | 117/437 | 100 | 1.51 | 1.7 | 44 |
| 1 | b5d9fe3, audited, **failed** | 99.918 | 99.07 | 99.73 | 97.6 | 145/416 | 68/128 | 277/630 | 515/1509 | 174/363 | 75 | 1.56 | 2.0 | 53 |
| 3 | a12b2de | 99.222 | 98.27 | 98.48 | 98.4 | 355/804 | 90/263 | 535/1156 | 718/1626 | 115/390 | 100 | 1.48 | 1.7 | 44 |
| 1 | e703790, audited | 99.870 | 99.07 | 99.60 | 96.6 | 148/433 | 69/129 | 282/646 | 526/1384 | 181/366 | 66 | 1.54 | 2.1 | 53 |
| 2 | 4481bca | 99.910 | 99.40 | 99.73 | 98.6 | 148/428 | 69/130 | 282/653 | 519/1295 | 177/367 | 86 | 1.53 | 2.0 | 52 |
| 3 | 4481bca | 99.922 | 99.25 | 99.75 | 98.5 | 146/433 | 67/124 | 272/639 | 534/1558 | 169/356 | 85 | 1.47 | 2.0 | 52 |

**The failed run** had one `needless_repair`: a host took a block of the film at 505 s. It ran with `--settle 100s`, and the wait for stand-ins to hand their copies on
had ended in silence. The report did not say whether the copy was a spare, so that cause is inferred. The lab now calls such a run invalid and names the kind of copy (e703790).
The same seed with the default wait had no stand-in left at the start, and no violation. Why handing on took over 100 s on idle lines is not known.

**What got worse.** A shared album's LIST takes 175 ms where it took 113, as pages are fetched and no longer held. A host uses a third more CPU and 9 MB more.
Uplink bytes are about level; 0.03 to 0.06 of the new figure is repair and spare copies. Cold's film is late on every seed, where old was late on one:
as it becomes popular, its spare copy and its viewers share three uplinks. A run has only one film, so luck is large.

## The bottleneck, step by step

| Commit | Run | Result | Cause, and how it was seen | Then |
|---|---|---|---|---|
| 7aeadd9 | Every preload | 2 to 6 blocks stayed in two homes | A list of all hosts' files showed the third holder up and lacking only that block. No holder had taken the duty. | Every holder compares the volume after 35 s |
| 7aeadd9 | evening-peak, 9 VMs | 99.95% until lids opened, then 17%; 90.8% in all, invalid | Hosts' CPU went from 11 to 25 cores and stayed. A wake at half the rate showed a burst of spare copies, 90 MB/s for 10 s. Late answers then caused suspicion, searches and repeats. | Spare copies are paced, and under load a read asks only a majority: 99.971% at f63a64e |
| 7aeadd9 | 6,000/s for 120 s, 19 VMs | 24%, invalid | 12.5 calls and 12 ms of CPU for each request; the planner was a fifth of a gateway's profile | Fewer calls and planner steps |
| 7aeadd9 | Cold, 3,400/s, 14 VMs | Collapsed, invalid | The same | 98.6% at d4b14ed, on 19 |
| d4b14ed | 6,000/s for 120 s, 29 VMs | 92.7%, 75.5% by bytes | Hosts send 397 MB/s of about 450, and relays 124 MB/s. Gateways behind symmetric NATs fare worst: 34%. | **Not solved** |
| d4b14ed | 4,500/s for 120 s, 19 VMs | 98.7%, 94.8% | The first 30 s are the worst, while connections and keepers are cold | 99.48% and 97.4% over the whole evening at 4481bca |
| 7aeadd9 | big-album, 150 s | 95.4% | One change of the album's seats froze it for 20 s. It was never reproduced. | Gateways ask a backlogged seat last. 99.88% in 100 s before that, and 99.95% and 99.96% after. |
| 00e1b29, 8257dc9 | morning, 5 and 9 VMs | Collapsed; 2.5% no quorum. Both invalid. | Changes that lag at dusk leave partitions with sleeping seats | Cheaper hearings. 0.012% at b456417 on 11 VMs, but the machines may be the whole difference. |
| e703790 | whole-days, 11 VMs | 86.6%; 11% find no quorum, nearly all at night | Most refusals are of epochs whose seats have gone to sleep. Bedtime takes about a minute here, so seats probably cannot follow; the simulator, at the true pace, loses no hour. | **Not solved.** Both mornings are at 100%. |
| a208214 | 4,000 gateways, 35 VMs | 99.93%; hosts 10.4% and 84 MB, against 8.4% and 61 MB | Not profiled. Each gateway is now a member, so the roster is far larger. | **Not solved** |

**The lesson** is that the new design spends CPU and calls to save round trips. A real host has a core to itself and uses 2% of it. In the lab a hundred share eight, and
once those are full the overload feeds itself. a12b2de ran the evening on 7 VMs; this needs 10.

## Wrong guesses

- That a shortened evening stands for a whole one. Three retimed runs passed before the first whole one collapsed as its lids opened.
- That the two missing third copies were an artefact of a slow audit. They were real.
- That the lab noticed a saturated machine. Under `taskset` it measured all cores, and called starved runs valid (a208214).

## Slow disks, and repair through nights

One run of `drill workloads/full-disks.json full` at 4481bca, with each host's real share on an emulated spinning disk. In the third minute a GET took 175/745 ms, a HEAD 56/677 and a PUT 964/2,080.
Memory reached 61 MB, which misses the drill's 60. In the window after a lid closed, 41 of 240 reads failed after about 10 s; the seats had moved in 7.8 s. The drill was stopped before its last step, and old was not run.

`dark-nights` on seeds 1 to 3 was repaired at 126, 101 and 125 s, of which the wait is 60. No ideal model was worked out for it. It was 94.2, 99.2 and 99.4% on time, and seed 1 without the loss 98.2%:
a fifth of the lids close within 3 s, faster than five seats can move.

## The soak

72a49d7, six days in an hour: no violation, 46 writes refused for space. Memory still rose 1% a day and disk 1-9%.
Deleted keys are drawn evenly and overwrites bring some back, so live data may grow too; that was not separated. Between days 1 and 6, all nodes' memory went from 4,720 to 5,194 MB, records from 48,399 to 82,121, and disks from 3,768 to 5,528 MB. [A later soak](old-against-new-capacity.md#the-soak) separated them.

## Size of the code

Lines of Go without tests:

| Part | a12b2de | Now |
|---|---|---|
| `internal` and `cmd/keyroute` | 37,429 | 57,692 |
| `mesh` | 11,082 | 13,051 |
| `lab` and `cmd/keyroute-lab` | 19,482 | 22,590 |

The review hoped for 3,000 fewer. No package is now over 3,000 lines, but reservations, listings, parking, spare copies, key eras and sick disks each added more than the reshaping removed.
