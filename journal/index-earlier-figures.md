Packages: index. Release: 0.3. Status: replaced by [today's figures](../docs/figures).

# Earlier figures of the index and of hosting

These two pages were in the manual at version 0.2 (`a12b2de`), when every epoch had five seats. They are kept as they were.

## Index figures

Lab runs are on machines of 8 cores and 32 GB. The rest is on 32 cores of AMD EPYC, 128 GB, Linux VM, with other jobs running.

### At 50 million records

`go test ./lab/indexsim -run Scale -scale -v -timeout 30m`

A host's share, as a seat or a standby of 15 partitions, on a warm page cache ([host.md](earlier-figures.md) has a cold, slow disk):

| | |
|---|---|
| Records | 732,420 |
| File | 492 MB |
| Opening it | 0.7 ms |
| Heap and stacks | 10 to 14 MB |
| Pages still mapped after reading all over the file | under 1 MB |
| One read, with its page faults | 38 µs |
| One write alone | 0.8 ms, 14 pages, 2 fsyncs |

From a lid closing to the next epoch serving, for a partition of 48,828 records. This is the real code on a virtual clock, which leaves
out processor time, with a round trip of 150 ms, uplinks of 20 Mbit/s and a presence hint after 1 s. The other seats serve throughout the copy.

| The seat moves to | Bytes | Commits of 5 ms | Commits of 150 ms |
|---|---|---|---|
| a standby | 0 | 1.9 s | 2.3 s |
| a host with a copy 3,000 writes old | 2.5 MB | 6.1 s | 8.0 s |
| a host with no copy | 22.4 MB | 18 s | 24 s |

While 30% of lids close on a cooperative's first night, a partition has 1.67 seat moves and 0.36 whole copies. No move waited for a copy in
200 partitions. That comes to 8.3 GB, or 1.15% of the 720 GB that the uplinks carry in that hour; at 20 million records, 0.46%.

A gateway that follows a bucket of a million entries, on the same clock:

| Entries that it lacks | Time | Bytes |
|---|---|---|
| all | 13.3 s | 142 MB |
| none | one round | 126 |
| 10 | one round | 2.7 KB |
| 400 | one round | 58 KB |
| 5,000 | 14.6 s | 29 MB |

### Replacing a sleeping seat in the lab

The median is **2.9 s** from the lid to the new epoch, against a target of 2 s. Of 170 moves the fastest took 1.9 s and the slowest 5.2 s.
Requests do not wait for it: the other four seats answer.

```sh
sudo keyroute-lab up workloads/evening-peak.json --scale 0.12 --preload --env KEYROUTE_LOG_LEVEL=debug &
sudo keyroute-lab do sleep LAPTOP   # 20 laptops, 6 s apart; then time the logs' "epoch begun" lines that have records
```

### Lids closing all at once

When 30% of laptops sleep in the same instant, nothing can move, and the partitions that lose three seats refuse until one returns.
By arithmetic that is 16% of them on average. [targets.md](earlier-figures.md) has a run of `lids-at-once`.

### After partitions and restarts

See [recovery under load](earlier-figures.md).

### Checks

`go test ./lab/indexsim -run Seeds -seeds 3000 -timeout 1h` finds no violation, in 803,000 answers, 114,000 epochs and 18,000 collected uploads.
Each of its eleven kinds of fault strikes about 7,000 times. The seats agree again at most 48 s after the last fault. It takes about 8 minutes on five cores.

`go test ./lab/indexsim -run Liars -seeds 1000 -timeout 1h` adds three founders who forge chains and rescues about 27 times a seed, in cooperatives of eight homes or more.
It finds no violation in 206,000 answers. The liars hold no seat, and every host and gateway has heard of the present before they begin.

`go test ./lab/indexsim -run ScaleFirstRead -scale -v`, with 20 homes and a round trip of 150 ms on the virtual clock: a seat moves in 1.9 s, and a new gateway's first read
takes 150 ms at the median and at p90, and 450 ms at worst.

`go test ./lab/indexsim -run Guards -guards` removes 54 rules, one at a time, and each one's test fails.

`go test ./internal/index/seat -run Model -model -timeout 1h` searches these exhaustively, and finds no violation:

| Seats | Two ballots and a write | One ballot and a write | Two ballots |
|---|---|---|---|
| 3 | 11.8 million states | 66,045 | 448,164 |
| 4 | | 594,267 | 6.0 million |
| 5 | | 5.8 million | 76.4 million |

It finds a violation with any one of eight rules removed, and a way to decide an epoch after a power cut with a bad disk.
The model has honest hosts only.

## Figures: routers, services and other systems

Measured on a Linux VM with 32 cores of AMD EPYC and 128 GB, on five of its cores, while it was busy with other work. Each figure is one run.

### IPv6 and port mapping

```sh
sudo bin/keyroute-lab run workloads/ipv6-and-mapping.json --no-audit --report r.json
```

20 laptops and 16 gateways are in 31 homes, 87% of them behind symmetric NATs. They read 25 photos a second and add two. The last row is
the file as it is; the others change its two shares.

| `ipv6` | `port_mapping` | Calls by a relay | Bytes relayed | Uplink for each object byte | GET p50 / p99 | On time |
|---|---|---|---|---|---|---|
| 0 | 0 | 50.9% | 113.6 MB | 2.30 | 729 / 3,984 ms | 69.45% |
| 1 | 0 | 0.6% | under 0.1 MB | 1.46 | 251 / 536 ms | 100% |
| 0 | 1 | 0 | 0 | 1.43 | 241 / 514 ms | 100% |
| 0.75 | 0.33 | 6.0% | 8.9 MB | 1.46 | 255 / 562 ms | 100% |

`sudo go test ./e2e -run TestPortMappingWithARealRouter` puts a laptop behind miniupnpd 2.3.1 and a symmetric Linux NAT, once for each
protocol. It takes 82 s, most of it waiting for two renewals.

### The service and the lid

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/keyroute && sudo scripts/try-service bin/keyroute guest
```

One of seven laptops is Debian 12 (systemd 252, Linux 6.1) on two cores that qemu emulates in software, so it is far slower than any real laptop.
An ordinary user installs the service over ssh. The trial takes about 230 s, and demands that every seat is handed over in the
4.75 s that logind leaves. It passed three times of three, on four cores of its own, with the program of commit fa5b955.

| Step | Result |
|---|---|
| The user logs out | The node runs on, and holds logind's two locks. |
| A lid switch closes, and the guest suspends to RAM | 284 to 380 seats are handed over in 0.8 to 0.9 s, before the kernel suspends. |
| `systemctl suspend` | 306 to 488 seats, in 0.8 to 1.2 s. |
| Each wake | The node answers, and has new locks. Every object could be read meanwhile. |
| `kill -9` | systemd starts it again. |
| `systemctl reboot` | 474 to 679 seats, in 1.9 to 2.3 s, before it is stopped. It is back with nobody logged in. |
| A power cut | It is back. |
| `keyroute service uninstall` | It stops, and its directory stays. |

The guest checks three signatures for each seat, so it can still miss if other work takes its cores: [the journal](hosting-hand-over.md#the-leaver-only-listens) has such a run.

At native speed, in `go test ./e2e -run TestClosingLidHandsOverFirst -v`, two of 14 laptops handed over 384 and 393 seats and a tree's root in 1.0 and 0.7 s.

A seat that is left behind is empty, so it concerns only new buckets. In a demo of seven laptops, 30 buckets were made and written to, one after the other, as one laptop went to sleep:

| Seats left behind | First bucket | Next six | The rest | Failed |
|---|---|---|---|---|
| None | 17 ms | 13 to 18 ms | 12 to 29 ms | 0 |
| All, about 730 | 331 ms | 9 to 138 ms | 8 to 14 ms | 0 |

### Other systems

`sudo scripts/try-systems wine` passes for linux/386, for linux/arm and linux/arm64 under qemu-user 7.2, and for windows/amd64 under Wine 10.0.

The tests of the 32 packages under `mesh/` and `internal/` that have any for Windows were also run under Wine, with `-short` and that script's
overlay. 29 passed. The [journal](hosting-real-systems.md) has the other three.

### The estimate of repair in `keyroute status`

`keyroute-lab up workloads/small-dark-home.json --scale 0.8 --preload`, 30 small writes, `do kill` on the home of four laptops, and then `keyroute status` on a gateway, over and over.

| At | Left to copy | Estimate | Really left, at most |
|---|---|---|---|
| 72 s, just after the verdict | 493 MB | none yet | 42 s |
| 81 s | 360 MB | 49 s | 33 s |
| 90 s | 235 MB | 43 s | 24 s |
| 98 s | 134 MB | 21 s | 16 s |
| 106 s | 43 MB | 17 s | 8 s |
| 114 s | Nothing, and no third copy is awaited | | |

`status --all` then confirmed all 910 objects in three homes. The estimates run long, as they assume that the slowest host will not speed up when the others finish.

## Figures as the manual once gave them

These were measured on 0.5, unless they say otherwise or name a later mechanism. A command that begins with `-run` is of `go test ./lab/indexsim -v -timeout 0`, which runs the real servers and clients on a virtual clock.

### Full, slow disks

Measured before 0.4, when a start did not read the index in. `keyroute-lab drill workloads/full-disks.json full`, once, on four cores of an AMD EPYC. Six real laptops each have that share on a spinning disk that is emulated in memory. No request failed.

| Step | GET, p50/p99 | HEAD | PUT | Took |
|---|---|---|---|---|
| The first minute after a cold start | 303/955 ms | 107/732 | 1,905/3,187 | 18 s until all partitions served |
| The second minute | 164/567 | 54/291 | 858/1,754 | |
| A lid closes | 168/791 | 57/465 | 1,079/2,795 | 5.4 s until its seats had moved |
| A laptop loses its index | 166/790 | 57/518 | 883/1,777 | 3 min to copy 82 of 330 MB |

The largest host just passed 60 MB, which **misses** the drill's limit.
