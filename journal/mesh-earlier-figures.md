Packages: mesh. Release: 0.3. Status: replaced by [today's figures](../docs/figures).

# The mesh's and the transport's figures at version 0.2

These were the manual's pages at `a12b2de`. They are kept because several, such as the comparison with Yggdrasil and the run of 6,000 nodes, have not been repeated.

## Mesh figures

Attacks are in the last section.

### Sleep, on a virtual clock

`keyroute-lab mesh SCENARIO --seed N --degree D`, seeds 1 to 5, at d1a89c6. A seed gives the same figures on any machine.
There are 600 hosts, 10-20 ms apart, with punching off, and 2,000 pairs are probed both ways twice a second for 60 s.
The prober sends each datagram once; the mesh may repeat one by another route, as it does for any small datagram.
Lines have no rate limit or loss. Yggdrasil's figures are for ironwood d50055b at a mean degree of 8, measured separately.

`--degree` is a floor. The mean is 19.5 at the default of 16, 12.2 at 8, and 8.8 at 4, which is the nearest to Yggdrasil's.

| Scenario | Figure | Target | Degree 16 | Degree 8 | Degree 4 | Yggdrasil |
|---|---|---|---|---|---|---|
| `steady` | delivered | 100% | 100% | 100% | 100% | |
| | hops | 3.3 | 2.53-2.55 | 2.93-2.97 | 3.34-3.42 | 6.5 |
| | busiest node's share of paths | 5% | 1.1-1.8% | 1.5-2.6% | 1.9-2.5% | |
| `bedtime` | delivered, worst seed | 99% | 100.000% | 100.000% | 99.998% | 69-72% |
| | outage p99 | 1.5 s | 0 | 0 | 0 | 26-30 s |
| `blackout` | delivered, worst seed | 98% | 99.977% | 99.981% | 99.959% | 79-86% |
| | outage p99 | 3 s | 0.5 s | 0.5 s | 0.5 s | 11-19 s |

With NAT, punching and 400 gateways (`bedtime --nat --punch --gateways 400`, seed 1), 99.997% arrive, in 1.27 hops.

### Control traffic

As a share of a home's 20 Mbit/s, at the default degree, from the same runs.

| When | Share |
|---|---|
| At rest, mean of homes | 0.24-0.27% |
| The same with NAT, punching and 400 gateways | 0.39% |
| The worst home's worst second of `bedtime --quiet`, which sends a hundredth of the probes | 3.1-3.9% |
| The same with all probes, whose acknowledgements count as control traffic | 5.7-7.7% |
| The same in `blackout` | 7.9-16.9% |

Control traffic grows with the laptops in a home: the one with 13 spends about 1.2% at rest.

### Ten times the nodes

`keyroute-lab mesh bedtime --nodes 6000`, seed 1, at 31b27cd. It takes 15 minutes of one core and 10 GB.

| | 600 hosts | 6,000 hosts |
|---|---|---|
| Delivered | 100.000% | 99.999% |
| Hops | 2.53 | 3.83 |
| Busiest node's share of paths | 1.3% | 0.9% |
| Links of a host | 19.6 | 19.5 |
| Locators held by a host, mean and most | about 75; 599 | 169; 5,999 |
| Control traffic at rest | 0.28% | 0.29% |
| Coordinate changes | 10,380 | 127,992 |

### Cold calls behind NAT

`go test ./lab/meshsim -run '^$' -bench ColdCalls -benchtime 1x`: 200 gateways call 300 hosts, each pair every 25 s on
average, starting with no sessions. A direct round trip is 20-40 ms.

| p50 | p99 | p99.9 | Packets for a call |
|---|---|---|---|
| 39 ms | 78 ms | 121 ms | 4.8 |

### Hard NATs, in the lab

`keyroute-lab run workloads/hard-nats.json --seed N`, with the audit, one run for each seed. The machines are Linux VMs with 8 cores and 32 GB.
No run had a violation. Version 0.1 ran without the audit.

| Size | Version | Seeds | On time | By bytes | Uplink for an object byte |
|---|---|---|---|---|---|
| Full, on two machines | b4921fe | 102, 1, 2 | 99.60%, 99.39%, 99.75% | 99.0%, 98.5%, 99.4% | 1.84-1.85 |
| Full, on three | 0.1 | 102 | 34.98% | 14.6% | 4.80 |
| `--scale 0.3`, on six shared cores, without the audit | 64b39cf; 3148294 | 1; 2, 3 | 99.71%; 99.91%, 99.69% | 99.3%; 99.9%, 99.3% | 1.71-1.73 |
| | 0.1 | 1, 2 | 74.63%, 64.23% | 61.1%, 32.4% | 2.37, 3.92 |

Most misses come in the first seconds, while holes are few, and while addresses change. At full size the nodes spray about 54 packets a second for each home.

What spraying costs `evening-peak`: `--scale 0.4 --seed 1 --duration 120s --no-audit` on four machines, at 35a0ac5.

| | On time | Cores, all nodes | Mean memory of a gateway, and of a host |
|---|---|---|---|
| As it comes | 99.76% | 6.17 | 46 MB, 37 MB |
| `--set no_spray=true` | 99.72% | 6.04 | 46 MB, 36 MB |

### Recovery

Held by tests in `lab/meshsim`, with 100 to 120 hosts behind NAT.

| After | At least |
|---|---|
| 3 s from waking, with a new public address | 99% delivered |
| 30 s from the first waking, when everyone has slept 8 hours | 100% |
| Any time in a partition of 4 minutes, inside each half | 99% |
| 10 s from its end, between the halves | 99% |
| 8 s from a fifth of the homes changing address while awake | 99.9% |
| Any time while a third of the homes change address, with 55% behind symmetric NATs | 99.5% of calls answered in 0.7 s |

### CPU

On one of 32 AMD EPYC cores, 128 GB, Linux VM, with other jobs running: `go test ./mesh/router ./mesh/session -run '^$' -bench .`

| Both ends of | Time |
|---|---|
| a handshake | 0.63 ms |
| a packet of 1,383 bytes, without the system calls | 3.2 µs |

## The transport's figures

On 32 cores of AMD EPYC with 128 GB, in a Linux VM that was busy with other work.

### Real processes on emulated lines

`sudo go run ./lab/transfer SCENARIO` (last in 0c706d3d). Each home has one node with one thread, a 20/100 Mbit/s line, 3 ms of jitter and
0.1% loss each way. Homes are 45 ms apart. Times are the transport's alone, without index, disk or object encryption.

| Scenario | Measure | Result |
|---|---|---|
| `cold` | 500 bytes from a node never contacted, p50 / p90 | 127 / 178 ms |
| `cold` | 140 KB from a node never contacted | 237 / 286 ms |
| `cold` | 140 KB from the same node again | 110 / 157 ms |
| `put` | 64 MB up, with a second of buffer | 27.3 s, with a queue of 14 ms (p95 22 ms) |
| `put` | Uplink bytes per byte, acknowledgements and pings included | 1.07 |
| `put` | CPU per MB, sending and receiving | 29 and 27 ms |
| `get` | 64 MB from three nodes | 9.5 s |
| `relayed` | 64 MB up between symmetric NATs | 28.1 s |
| `routed` | 64 MB up over the trees | 32.2 s |
| `fast` | 64 MB up on 1 Gbit/s lines, from the first guess of 20 Mbit/s | 1.9 s |
| `repair` | Repair on an idle line without loss | 82% of the line; queue p95 12 ms |
| `repair` | A CUBIC upload beside repair | keeps 98% of its rate, and its queue is no longer |
| `repair` | Live traffic beside a CUBIC upload | 6.9 Mbit/s, and the upload 12.6 |

`put` and `get` are the worst of three runs, and `cold` of the two in four that finished. In the other two, one node of
the mesh, which was seconds old and had no roster, could not be reached.

### Loopback

`go test -run - -bench Loopback -cpu 1 ./internal/rpc`, with both ends and the mesh's encryption on one core.

| Call | Result |
|---|---|
| 100 bytes | 26 µs |
| 1 MB | 516 MB/s |

### Simulated lines

`go test -v ./internal/rpc`, on a virtual clock. Uplinks are 20 Mbit/s unless stated.

| Case | Line used | Queue p50 / p95 |
|---|---|---|
| One laptop, with 50 ms to 1 s of buffer, or 0.2% loss | 99.9% | 15 / 19 ms |
| Beside 10 Mbit/s of steady traffic | 100% | 16 / 32 ms |
| 20 ms of jitter and 1% loss | 99.4% | 18 / 32 ms |
| A 2 Mbit/s line | 99.9% | 29 / 41 ms |
| A 90 Mbit/s line | 99.9% | 10 / 13 ms |
| Thirteen laptops, all busy | 100% | 16 / 21 ms |
| The same, unable to reach each other on the LAN | 99.0%, with 3.8% lost | 30 / 247 ms |
| Sixteen senders into a 50 Mbit/s downlink with 50 ms of buffer | 99.8%, with 2.9% lost | 22 / 29 ms |
| Every process reads its socket up to 80 ms late | 100% | 16 / 21 ms |

## The mesh under attack

[Attacks](../docs/contributors/mesh-attacks.md) describes the scenarios. The runs were made on Linux VMs with AMD EPYC processors: 8 cores and
32 GB each, or 32 cores and 128 GB for some of the simulator's. The simulator's results do not depend on the machine.

### On the virtual clock

`keyroute-lab mesh SCENARIO --seed N --degree D`: 600 hosts, 2,000 pairs probed both ways for 60 s. Each cell is the share
delivered, from the worst of seeds 1 to 5 to the best. The last column is seed 1 with `--lowest-key --degree 8`, which has one
tree and no roster but keeps the other defences.

| Scenario | Target | Degree 16 | Degree 8 | One tree, lowest key |
|---|---|---|---|---|
| `hostile-root` | 99.9% | 100.000% | 100.000% | 72.1% |
| `root-churn` | 99.9% | 100.000% | 100.000% | 16.2% |
| `key-flood` | 99.9% | 100.000% | 100.000% | 6.5% |
| `key-flood`, the surrounded home | 99.9% | 100.000% | 100.000% | 1.9% |
| `hostile-member` | 99.5% | 99.954-99.963% | 99.973-99.980% | 16.3% |

The outage p99 is 0.5 s for `hostile-member` and 0 for the rest. With one tree it is about 60 s in all.

| Seed 1 only | Degree 16 | Degree 8 |
|---|---|---|
| `hostile-root-flap` | 100.000% | 100.000% |
| `hostile-member-drop`, `-swallow`, `-relay`, `-flap`, `-lie`: the worst | 99.999% | 99.997% |
| `hostile-member-crowd` | 99.976% | 99.929% |
| `hostile-member --nat`, and with `--punch` | 99.938%, 100.000% | |
| `spoof`, `hostile-member-spoof`: forged packets accepted | 0 of 121,500; 0 of 170,500 | |
| `--no-roster`: `hostile-root`, `hostile-member` | 99.996%, 99.949% | |
| `--no-roster`: `root-churn`, `key-flood`, its surrounded home | 98.4%, 98.3%, 89.5% | |

#### In the flood

All 5,000 keys get a link, and hold 10,300 at the end. Ranges are over seeds 1 to 5.

| Figure | Degree 16 | Degree 8 |
|---|---|---|
| Coordinate changes, among 4,800 places | 0-5 | 6-30; `steady` has 7-26 |
| The whole heap of the largest root's or victim's router | 2.2-2.5 MB | 2.1-2.5 MB |
| Strangers' share of the worst home's uplink, over 60 s | 3.2% | 3.2% |
| The slowest of five new members is in touch after | 1.1 s | 1.1 s |
| The slowest of five honest strangers | 5-11 s | 7-13 s |
| The surrounded home, after a restart (`key-flood-restart`, seed 1) | 1.1 s | 1.1 s |

With `key-flood-restart --nat --punch`, seed 1, the whole flood lands on the 15% of homes with open ports. Delivery is 99.97%, and
members and the restarted home still need 1.1 s at most, but **at least one of the five honest strangers was not in touch in the 32 s
left**. With `--nat` alone that is so too, and the restarted home took 27 s.

### On real processes

`keyroute-lab run workloads/NAME.json`: 158 laptops and 103 gateways, 85% of homes behind NAT, 169 requests/s. One run each, all
valid and without violations.

| Workload | Machines | On time | The attacker |
|---|---|---|---|
| `hostile-member` | 1 | 99.99% | linked to all 157 other laptops, and was a parent or door of 155. Only 35 packets came its way, as calls take holes and doors. |
| `key-flood` | 3 | 100.00% | made 30,439 sessions, and 291 links to the surrounded home. 1,445 of its 5,000 keys got a link. |
| `attacks` | 1 | 100.00% | flooded, bid for root twice, and sent 253,428 forged packets. None was answered; 3,398 with the true source were. |

In `key-flood`, on the first machine's laptops, no coordinates changed, no process grew by more than 4.8 MB, and strangers had at most
3.6% of a home's uplink. An honest stranger joined and pinged a laptop behind NAT in 3.1 s.

Give `key-flood` more than 8 cores. Its attackers use more than a core at the lab's priority. Of three runs on one such machine, two
were 100% on time, and one ran out of CPU and scored 52%.

## Figures as the manual once gave them

### The worst-placed members

`keyroute-lab run workloads/NAME.json --seed N`, seeds 1 to 3, on Linux VMs of 8 cores and 32 GB. These were recorded by `561e8782`, and have not been repeated on later code.

| Workload | Requests | On time | Target |
|---|---|---|---|
| `big-home` | PUTs from the home with 13 laptops | 100, 100, 100% | 99% |
| `host-backups` | small PUTs | 100, 100, 100% | 99.5% |
| `lossy-lines` | ranges of 2.7 MB | 100, 99.4, 98.1% | 98% |
| `remapping-nats` | all | 100, 100, 100% | 99.5% |
| `hard-nats --scale 0.5 --duration 40s` | all | 98.4, 98.5, 95.1% | |

In `hard-nats` the few doors' uplinks are full. A home held at most 220 to 370 ports in these runs, against a target of 256.
A symmetric home of 13 laptops held 708, and a home in `evening-peak` at full size 1,085.

### Sleep, on a virtual clock

`keyroute-lab mesh SCENARIO`: 600 hosts with punching off, and 2,000 pairs probed for 60 s, on `dad982eb`. The results are the same on any machine.

| 30% of lids close | Delivered | Outage, p99 | Hops |
|---|---|---|---|
| over a minute (`bedtime`) | 100% | 0 | 2.5 |
| at once (`blackout`) | 99.989% | 0.5 s | 2.5 |

The journal has [earlier runs](mesh-earlier-figures.md) with 6,000 hosts, and beside Yggdrasil.
