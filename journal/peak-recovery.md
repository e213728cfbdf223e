Packages: index. Release: 0.2. Status: current.

# Refusals that outlasted a fault

## Problem

At full size the witness's `storm` scene answered 42% of requests, `old-disk` 23% and `power-cut` 32%. No answer was wrong, the machines were
out of CPU, and nothing showed that service would return under load. [One guess](peak-index.md) had failed.

**It would not reproduce at first.** On twelve 8-core machines the released code answered 96% in `storm`. On six it answered 36%, 15% and 29%.
These are virtual machines, and lost between 0 and 50% of their time to other tenants from one minute to the next. That probably explains the
42% too. So shares below are single runs and noisy; the counts of work are the better evidence.

`workloads/partitions.json` keeps the load up after two partitions. On six machines the released code had 0.1% on time a minute after they healed,
with the processors still full. So the overload fed itself.

## What the work was

A private build counted frames, signatures and calls every 5 s in all 1,000 processes, and profiled a fifth of them. The profiles were flat: on hosts,
reassessing partitions took 19% and system calls 17%. The counts were not. These are the highest rates a second in `storm`, for 1,650 requests a second:

| | Released, 12 machines | Why |
|---|---|---|
| Routed hops, each acknowledged | 195,000, to deliver 4,000 | A packet for a peer that is gone wanders until its detours run out. |
| Lookups; locators verified | 126,000; 40,000 | Every missed answer asked two trees, and every new locator restarted a handshake. |
| Presence notices | 99,000 | A batch every 25 ms from every host. |
| Pings | 61,000 | Each repeated call doubted its path and its door. |
| Repeated calls | 34,000 | Once a second each, whatever the budget said. |
| Index pings | 14,000 | A hint that a host had woken made every host that had it for a candidate, hundreds of them, open a session to it. |

Every one of these was bounded for one peer, and right for one closed lid. None was bounded for a node that has lost 200 peers.
The work fell on the doors. They were held to a fair share of a processor at 2,500 packets a second, and their socket buffers hold seconds of that. Their timers
stayed punctual, so they did not count themselves starved. Peers behind them then looked silent, direct paths failed their tests, and more went through the doors.

## Steps

All on six machines at full size, unless said.

| Commit | Change | Result |
|---|---|---|
| `ea2e34c`, `e3ebd29`, part of `b1b888e` | One budget for lookups and routed packets to silent peers. Presence batches grow. Only seats are pinged on a hint, and a hint assesses only the partitions that it concerns. | `storm` 36% to 76%, `old-disk` 15% to 38%, `power-cut` unchanged. Pings were now the largest flow, at 75,000. |
| `b1b888e` | Budgets for testing paths and for repeated calls. A backlog in the socket counts as starvation. | `storm` 93%. `partitions` 99.7% on time 15 s after healing. The same tree without these two steps (`c48757b`, with its other savings of CPU) stayed at 0.1%. |
| `41217ff`, `f37df9c` | Unready seats are polled one at a time, and do not assess the partition for each poll. Empty partitions wait after a restart. Handshakes wait longer on slow links. | After a power cut under load, 99% answered in 25 s, from 37 s. `storm` 97%. |
| | Meanwhile [hearings](index-collusion.md) were added. A slow one asked all 45 ranked hosts within 600 ms. | 26,000 calls a second after a power cut, and 31% answered a minute later. |
| `42b0789`, `d222bdb` | A node's hearings share four calls. A linked host that is thought asleep is told so. | Hearings' calls fell to 2,000 to 3,000 a second. Hosts were cleared within 10 s of healing, not 45. Recovery was still slow, in runs that took 30% more CPU even before the fault. |
| `8d62a4d` | Voters had begun to refuse seats that pass over willing hosts. A proposer that had given up its candidates while all were starting was refused for over 80 s. It now asks them again first. | Refusals in one start fell from 277 and 592 to 19. |
| `4b8796d`, `a705163` | Every wait in the mesh grows with the neighbours' median lateness, and second copies get dearer. A gateway's repeats to seats have a budget. | After healing, routed hops fell from 50,000 a second to 20,000 and second copies from 14,000 to 4,000. At scale 0.75, 99% answered 7 s after a power cut, against 35 s; but one machine of the slower run lost 22% of its time. No difference in `partitions`. |

[The figures](earlier-figures.md#recovery-under-load) have the result.

## What the budgets cost

| | Without | With |
|---|---|---|
| `hard-nats --scale 0.5`, seeds 1-3: the mesh's and the calls' budgets | 99.29, 98.53, 96.40% | 98.23, 99.17, 97.21% |
| `deep-buffers --scale 0.3`, seeds 1-3: the longer waits | 99.79, 99.85, 99.79% | 99.87, 99.87, 99.72% |

A node that really has lost many paths at once finds them again at four a second, faster as peers answer. Strangers can take only half of a budget.

## Wrong guesses and failures

- That handshakes or signatures would dominate. They were 7% and 7% of a host's profile. Cutting the number of packets was what helped.
- That the smoothed round trip could stretch the waits (`f37df9c`). With a sample every 2 to 4 s it follows an overload half a minute late.
- Shedding relayed data whenever a node had lately been starved (`b1b888e`). One pause of a second would have dropped data for several more. It was
  found by reading and not in a run; the backlog must now stand for a whole tick (`b074724`).
- Asking again only the candidates that were silent before the attempt began. Refusals stayed near 350 a start, presumably as most are given up during it.
- Twice in an hour a new safety rule brought the collapse back, and no test at a small size noticed. Anything that asks more hosts when answers are slow needs a budget for the node.

## Not mended

There is still a load at which recovery is slow. On six machines that lost up to 25% of their time, a run with all these steps but `8d62a4d` was still failing one
request in seven a minute after healing, though that share was falling. Waiting requests all resume at once, and nothing puts hosts' seat changes before gateways' calls.

`contended` and `lids-at-once` were left alone, as little is to be had. In `contended`, 4,182 of 4,518 misses came from a gateway that nothing of that bucket
reached during the whole partition, which no quorum survives: the ceiling is about 86.3%, against 85.2%. In `lids-at-once --scale 0.3`, 150 of 181 were of that kind,
and the other 31 had every copy asleep.
