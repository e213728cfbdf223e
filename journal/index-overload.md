Packages: index. Release: 0.4. Status: current.

# Seat changes that fed an overload

**Problem.** The witness's `growth` refused thousands of requests at 40 to 50 homes in half of its runs, and storms at full size cost far more than at `a12b2de`.
[Two pacings](index-nights.md) had not helped. Neither had been based on counts.

## Making it happen

Others' changes landed between these commits too. The counts come from a build that logged each commit and each call. It was not kept. Three conditions showed the faults on demand:

| Name | What it is |
|---|---|
| Slow growth | `lab/witness/check.sh BIN OUT 11 SEED` on three cores, with files in memory. Each commit of the index holds a lock for 6 ms that all hosts share, and then sleeps 30 ms. |
| Town | `keyroute-lab witness lab/witness/town.json --length 30s --seed 2300` on two cores. A host has 170 seats, nearly all empty. |
| Few seats | The same, built with 64 partitions that all count as stocked. A host has 11 seats, as at full size. |

Commits of 300 ms on disks that were not shared refused nothing up to 45 homes, where that run was stopped. So a slow disk alone is not enough.

## What the counts showed

| Seen | Cause | Change |
|---|---|---|
| On the real disk, 20 s of slow commits had 77 epochs, 294 failed attempts and **2,024 hearings**. The 20 s before had 210. | An attempt probed its candidates at once, and a probe costs a candidate a hearing and a commit. We had thought that a probe writes nothing. A failed attempt went on to the next empty partition. | `5c563e3`: an attempt asks the seat ahead of it, then the seats, and only then the candidates. An empty partition waits for the ping that confirms a hint, and treats a silent seat that presence calls awake as slow. |
| The scheduler took 30% of the hosts' processor time. | Every statement in the roster had every partition assessed. So did every turn for a change that could wait. The cache of rankings held 128, and a host had more seats. | The same commit: a queue, a look at the next sweep, and a cache bounded by its bytes. It then took 4%, in another run. |
| In town, four calls in five got no reply for 10 s. | Futile probes, and partitions without a quorum asking the ranking for news. | The same commit, and the window on a host's own work (`bdc71a5`). |
| One busy partition had four epochs in a minute, and one of its changes took 21 s. | Each newcomer that settled got a change of its own. From the freeze to the next epoch is five commits in a row. | `a6d9f4f`: such optional changes come once in a settling time, and wait while commits take over 250 ms. A write waits 20 s for seats that say they are frozen. |
| A soak had 4,100 hearings at once. | A step went on after its caller had left. | The same commit: it ends with its call, and eight hearings run for proposers at most. |
| With few seats, 324 refusals said that seats were asleep. | The refusal after 3 s believed hints that a brief network partition had caused. | `6a5b4d9`: it needs hints that were 10 s old when the round began. |
| After a power cut, hosts made more `index.named` calls than probes. | Every host that started asked every partition what had been deleted, to plan spare copies. | The same commit: it first waits 30 to 90 s. |

Waiting for the disk is a gate, like the two that failed. Those measured the probe or the change. This one measures commits, and looks again just before the freeze.

## Results

One run each, unless several figures are given.

| Slow growth | Seed | Failed requests |
|---|---|---|
| `cabdba9`, before | 202 | 14,249 in the gateways' logs. It had not recovered after 3.5 minutes, and was stopped. |
| Most of `5c563e3` | 202 | 1,385 |
| `a6d9f4f` | 202 | **None.** The slowest took 4.1 s. |
| `c0a31a1` | 100, 101 | **None.** The slowest took 4.5 and 8.6 s. |

The unchanged check, on four cores and the real disk, passed with seeds 100, 101 and 202 at `a6d9f4f`, and again at `37a323f`. The disk was only a quarter busy under the load, and `cabdba9` passed its one run that day too, with a request of 15 s.

| Share answered | `a12b2de` | `cabdba9` | `a6d9f4f` | Later |
|---|---|---|---|---|
| Town, `storm` | 65, 73, 78% | 38% | 67, 54% | 63% at `c0a31a1` |
| Town, `old-disk` | 81, 85, 78% | Seats did not agree in time, in both runs | | 50% at `c0a31a1` |
| Few seats, `storm` | 88, 85% | | 70% | 72% at `6a5b4d9` |
| Few seats, `power-cut` | 78, 79% | | 60% | 72% at `6a5b4d9` |

**So storms still cost more than they did.** In the last run of `storm`, most of the difference was two gateways that reached few hosts until the last network partition healed. The cause is unknown.
A network partition also looks like a dusk, so some epochs grow to 13 seats and shrink again.

## Not built

- **No changes for empty partitions.** A build that never changed one answered 73% in town's `storm`, so they were the whole gap there. But a partition whose seats have gone can hold no new bucket.
- **A probe that teaches nothing.** It would spare a failed attempt its hearings too, but costs every change a round trip, and a candidate that cannot learn the epoch would be found only after the freeze.
- **Fewer commits under the freeze.** It would change the protocol. The gate leaves changes that replace a seat as slow as they were.

## Two faults that the simulator found

Two of 150 seeds had three devices create one bucket, and each was told that it existed already. A device whose own policy lay on one seat found a rival's with a lower version, and gave up.
Its own then spread, and the rival gave up too. An edit that fails now first writes over its earlier attempt (`c0a31a1`). Neither seed recurred in ten runs, so the cause came from reading the code; the test of it failed ten runs of ten before the fix.

One night of 50 did not converge in a minute. Every seat of an empty partition had restarted, and the first had lost its disk, so the second gave it a whole minute to propose. It now gives it 20 s.
