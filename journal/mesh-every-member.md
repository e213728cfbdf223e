Packages: mesh. Release: 0.5. Status: current.

# Every member online: what a rare request costs

## The question for many machines

With 4,000 members a preview took 244 ms, and 150 with 400. Where does the difference go, which homes are worst, and what do thousands of devices add to the work of closing lids?

One machine cannot say. With 64 laptops and 128 devices, under 1% of calls met a host for the first time, and 150 homes, which 19 seats need, could not even be founded on four cores.
The full size is 4,600 processes and about 70 busy cores, with far more while it loads, so it takes 20 machines of eight.

## The runs

Each is one run on shared VMs with disks in memory and no audit. A quarter of the nodes had a temporary log of every call. **Neither of these two was valid:** in each, some machines lost a large part of their time to other tenants.

| Run | VMs | On time | A preview, p50 / p99 | Worst home | Bytes for a byte | A laptop's memory, median and most |
|---|---|---|---|---|---|---|
| Before: `all-members` for 60 s, as recorded earlier, with seven seats | 20 | 99.76, 99.90% | 244 / 754 | 63-68% | 1.8 | 76 MB at most |
| Half the size and 23 shared buckets, 180 s, with the changes up to 95c06a60 | 20 | 99.93% | 203 / 611 | 90% | 1.85 | 69, 77 MB |
| `all-members` whole, 4cd909d2 | 32 | 99.87% | 217 / 629 | 89% | 1.96 | 79, 94 MB |
| The aims | | | 130 / 400 | 97% | 1.45 | 100 MB |

**The aims for the wait, the worst home and the bytes are all missed.** The worst home is not comparable between rows, as a home makes 22 requests in 60 s and 135 in a whole run.
In the whole run 50 homes of 4,000 were under 97%, and 38 of those were on the one starved machine. The worst of the rest had 93.7%. Of the ten devices with most misses, six were on that machine,
and four watched a film whose copies slept. Symmetric homes were 99.87% on time, like all, and homes with laptops no worse.

A first try at the full size failed after a quarter of an hour, as the lab's guests accepted their 91 buckets one at a time. They now do it together, in 150 s.

## Where a preview's time goes

Means in the whole run, along the pull that ended last. A direct call's first byte took 65 ms there, and 52 on one quiet machine.

| Step | ms | Floor | What stands between |
|---|---|---|---|
| Until a seat names the record | 43 | 40 | Nothing, unless a listing has shown it |
| Declines and questions | 40 | 0 | A third of previews order again. Hosts' lines are 44% busy, and those that anyone can reach 61%. |
| The pull's first byte | 88 | 50 | About 15 ms is first contacts and relays. The rest is queues and the lab. |
| Its bytes | 60 | 13 | 85 kB from one shared uplink |
| Sum | 231 | 103 | |

| A pull's way | Share of pulls | First byte, p50 |
|---|---|---|
| Direct, with a session | 60% | 65 ms |
| An open port, with a handshake | 1% | 66 ms |
| A hole that has to be punched, with a session | 14% | 81-90 ms |
| The same with a handshake | 7% | 84 ms |
| Relayed | 16% | 106-126 ms |

**My guess was wrong: first calls are not the cost.** Only one pull in eight needs a handshake, and that adds no round trip and 1 to 5% of the processor time. There is no slow start.
A punch adds one round trip of the door's own line, and a relay two, which no protocol can save. With three holders on 20 Mbit/s lines and no listing, 130 ms needs idle lines. So it takes more lines, such as the members' own.

| Bytes for each object byte | Measured | Floor with these NATs |
|---|---|---|
| Live data, with headers and relays | 1.33, of which about 0.2 is relayed | 1.2 |
| Further copies, spare copies and repair | 0.21 | 0.15 |
| Index, of which listings are about half | 0.29 | 0.05 |
| Control | 0.13 | 0.04 |

## Each change by itself

| Change | How measured | Before | After |
|---|---|---|---|
| Only the nearest seats of a wide epoch send a new chain | Bytes in a seat's answer to a read while lids close: 64 laptops before, 300 after, so not a clean pair. A test counts the chains. | 1,490 | 460 |
| A host sends a lender's locator with its name | Share of previews over 450 ms that waited for a lookup, in the two runs above | 46% | 4% |
| Woken hosts are looked up ahead | Round trips of a morning's first calls, simulated | 2.04 | 1.25 |
| Idle devices become hatches | The doors' uplinks, in a small `town-evening` of reads alone, with three doors among 28 devices | 36% busy | 17, 18% |
| | A symmetric device's preview in the same runs | 210 / 643 ms | 170 / 548, 178 / 554 |
| A lone download keeps its relay | Simulated. Its gain in time was not measured. | A move about every 1.4 s | None |

The runs for hatches are one before and two after. Both of those were invalid, as one or two blocks lacked a third copy at the start. They also relayed two fifths fewer bytes, which may be the luck of placement.
The reason for that change was `town-evening` at full size, where 30 doors were 73% busy and 113 port-restricted lines 15%.

Behind a symmetric NAT, 100 MB now comes down in 12.1 s, against 36 s in 0.4 and a limit of 8.6. It took 16.9 s before any of these changes. The last step is probably due to large objects now lying in more volumes.

| Not built | Why |
|---|---|
| Doors chosen by distance | Callers already take the nearest of three. By arithmetic it saves 8 ms of a relayed call, and crowds the near ones. |
| Relaying with no session at the door | It saves a handshake and no time. |
| Refreshing every host's locator all day | It would be thousands of lookups a second at the roots. |

## Herds

With 64 laptops, 128 devices and ten requests a second, closing a fifth of the lids took the nodes from 0.7 to 2.1 cores. That was nearly all changes of seats, at about 65 calls each.
The profile is flat: signatures 14%, commits 8%, garbage 8% and planning 7%. So only fewer changes would cut it much. At full size each laptop has a tenth as many seats, and its share of a core went from 4 to 6%.
No priority for requests was built, as a process that is 94% idle has little to yield.

| Change | How measured | Before | After |
|---|---|---|---|
| A silent candidate for a link is not searched for | `BenchmarkHerds`: a host's packets a second while the mesh is cut in two. At rest it is 7.6. | 47 | 28 |
| The mesh is told who sleeps | The same | 28 | 17 |
| Both | The same with 1,000 devices, while lids close | 30 | 17 |
| A refused device makes do with two links | Packets a second for each of 750 devices, among 30 hosts at rest | 4.1 | 2.3 |
| Devices get news of sleep in batches | Packets from one host for 59 notices in a minute, in a test | 59 | 23 at most |
| Tables of sleepers are compared in 16 parts | Notices sent for one change among 800, in a test | 800 | 50 |
| A host keeps 8 MB of garbage, not 3 | The collector's share of the processor time: of laptops in `town-evening` before, of all nodes in `all-members` after, so not a clean pair | 22% | 5-8% |

The mesh's own work after a cut heals did not fall: it is twice that at rest, and mostly new paths.

**The largest herd is still there.** In the whole run, laptops went from 22 cores to 35 while lids closed, and then on to 83. Some minutes after it starts, and then daily, each device measures its member's use of space.
It samples every shared bucket for that, in about 1,100 calls. A third of the laptops' time then went to `index.scan`. In life devices seldom start together, but a glance should skip the buckets that its member never wrote to.

## 5,000 members

`town-members` at 4cd909d2, whole, on 38 VMs of eight cores, with a small store, disks in memory and no audit. **It was valid**, and its 780,000 requests broke no promise. [The figures](mesh-every-member.md#figures-as-the-manual-once-gave-them) have its result.
The emulator first had to be given room for 5,000 homes.

Of 741 misses, 214 had every copy asleep, and 325 were large reads that came late. Eleven homes were under 97%. Members' doors were 4% busy. The hosts' lines that anyone can reach were 70% busy, and symmetric ones 20%.
So the reader's price for a relay now wastes a quarter of the hosts' lines, and a lower one is the next thing to try. It would cost more relayed bytes.
The laptops used 30 cores at first, 40 while lids closed, and 50 to 90 once the glances had begun.

## Five times the size

`go test ./lab/meshsim -run '^$' -bench Herds -benchtime 1x -hosts H -devices D` runs the mesh alone. 4,000 hosts and 25,000 devices do not fit one process, so each number was raised fivefold by itself.

| A second, for the mean and the busiest host | 160 hosts, 1,000 devices | 800 hosts | 5,000 devices |
|---|---|---|---|
| Packets at rest | 9, 37 | 7, 33 | 38, 226 |
| Packets while lids close | 17, 58 | 15, 62 | stopped early |
| Signatures checked while lids close | 6, 20 | 12, 103 | |
| Signatures checked while all start | 28, 130 | 52, 250 | 61, 499 |

What follows is extrapolated from that and from the run above, first to break first.

| Part | Now | At five times |
|---|---|---|
| A laptop's memory, which holds the roster and a session with each caller | 104 MB at most, already over 100 | The roster and sessions alone add about 30 MB. Only 16,384 idle sessions are kept small. |
| The seats of buckets that everybody reads | The busiest laptop uses 29% of a core. | A bucket gets no more seats, so an old laptop's core would be full, if that one is a seat. |
| Hosts' 64 slots for devices' links | Full above 16 devices for each awake host, so at night. That is the last column, from before devices made do with two. | The same if laptops grow in step |
| Roots, which check every new locator | About 100 a second at bedtime | 500 or more, in proportion to the hosts, of a budget of 4,000 |
| Every device fetches every host's locator | 0.4 MB and 22 s at each start | 2 MB and two minutes |

## Figures as the manual once gave them

### Every member online

`keyroute-lab run workloads/town-members.json --no-audit --shards ...`: 800 laptops and 5,000 members' devices at 2,000 requests a second, while 35% of lids close.
One valid run, recorded in `85d252ee`, on 38 Linux VMs of 8 cores, with a small store and disks in memory. The [journal](mesh-every-member.md) says where the time and the bytes go.

| Measure | Result | Aim |
|---|---|---|
| On time | 99.90%, and 99.05% by bytes | 99.97%: **missed** |
| The worst home, with 131 requests | 95.4% | 97%: **missed** |
| A preview, p50 / p99 | 229 / 646 ms | 130 / 400: **missed** |
| Uplink bytes for each object byte | 2.09 | 1.45: **missed** |
| A laptop's share of a core, mean and highest | 7%, 29% | |
| A laptop's memory, median and highest | 82, 104 MB | 100 MB: **missed** |
