Packages: mesh. Release: 0.2. Status: current.

# Many idle gateways: late first bytes, and a host's peak memory

With 2,500 gateways, `714b4f0` had three times as many late first bytes as 0.1, and [the cause was not found](host-footprint.md). Hosts reached 63 and 70 MB
at full size. The small runs here are `evening-peak.json` with the `others` raised to 3,200, and `--scale 0.2 --rate 0.35 --duration 75s --no-audit`: 120 laptops and
652 gateways on six cores of a shared machine, about 8,200 requests. With 48 laptops and 469 gateways, old and new both had four late first bytes, so that size hides it.

## Late first bytes

I suspected spraying and the budgets for silent peers. A temporary log of every call showed neither: in 63 of the 64 gateways with a late small read, the read had waited
for a [hearing](../docs/contributors/collusion.md#which-chain-is-believed) of some 58 hosts. A gateway that misses some seat changes may be sent a chain that leaves out the epoch that it knows. If most of
that epoch's seats sleep, nobody can say that it has ended. The gateway then asked every ranked laptop, four at a time and sleepers last, for 3 to 5 s. A busy gateway
follows each change, so 400 of them seldom showed it.

| Step, one run each of seed 1 | Late first bytes | What the log showed next |
|---|---|---|
| Before | 68 | |
| A hearing ends once no rival can live | 14 | Seats that had named an earlier epoch a moment before still counted as its witnesses. |
| Those seats are asked again (both in `1b064e5`) | 6 | Pulls from a host that had just slept were raced only after 1 to 4 s. The mesh gave round trips of 0.75 and 4.9 s for them. |
| An old round trip counts as 200 ms at most (`3148294`) | 4 | |

| Option for the hearing | Why, or why not |
|---|---|
| Hosts keep every link, so that any chain can be extended | It changes what is stored, and an idle gateway would fetch days of links. Not built. |
| Stop as a new gateway would, at three of the first five homes | Three colluders and some slander could then turn a gateway that knows better. Not built. |
| Stop at a living epoch that four homes hold, if no rival's seats are awake to dispute it (kept) | One of the four is honest, and hosts still hold whole hearings. |

Then `e477152` and `3148294` in turn, without the log:

| Seeds 1, 2, 3 | Before | After |
|---|---|---|
| Late first bytes | 16, 14, 13 | 4, 5, 9 |
| On time | 99.21, 99.37, 99.11% | 99.54, 99.47, 99.53% |
| Largest host | 62, 49, 49 MB | 48, 49, 48 MB |
| Busiest host | 2.7, 3.1, 2.5% | 2.6, 2.9, 2.6% |

The same seed gave 68 and 16 before, on two builds: most of the 68 were in one popular partition, and which seats it has by then is chance. Capping old round trips might have
made slow lines hedge too soon. `deep-buffers --scale 0.3` was 99.59% on time before and 99.75% after, in one run each.

[With 2,500 gateways](earlier-figures.md#with-many-gateways) the new build had a third of 0.1's late first bytes for one seed, and more than 0.1 for another, where it also refused 876 requests
for want of a quorum against 63. That run left no logs and was not traced. Its lids close five times as fast as the workload's, and a popular partition that loses three seats would look like that.

## Memory

I expected peers, sessions and doors. Heap profiles taken at each host's own peak, which came during the preload, showed blocks instead:

| Over 73 hosts | Share of the live heap |
|---|---|
| Requests being received or served | 39% |
| Copies of them, made to put a head before a block that is passed on | 34% |
| Peers, sessions, keys and links | under 10% |

The copy is gone (`add253f`). A host may still admit 32 MiB of requests, which would take it past 60 MB. A lower bound would refuse writes, and was not tried.

## Not solved: the busiest host's CPU

Among 2,500 gateways it is 11% of a core, against 12 to 14% for 0.1 and a target of 5%. The small runs do not reproduce that. Their busiest hosts move blocks, and the host that checked
most locators spent 0.2% of a core on them. Roots check every node's, so they were the first suspects.

Two runs of `e88b1ad` with 2,500 gateways and seed 1, on 32 otherwise idle cores, put it down to the lids. With `--no-faults` the busiest host used 4.1%, and control traffic was 535 MB.
With them it used 7.8%, and control traffic was 1,423 MB. It is no single hot spot: twenty hosts were over 5%, against a median of 3.1%. In profiles of three of the six
busiest, 60% was the mesh. System calls took 21%, checking and storing locators 16%, and handshakes 7%. A closing lid makes the gateways near it find new neighbours
and publish new locators. Even free signatures would leave about 6.5%, so the cure is to publish less often, which was not tried.
