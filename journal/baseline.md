Packages: lab. Release: 0.1. Status: current.

# The baseline

`first-working` is commit `77011eb`, the first at which `go test ./...` was seen to pass whole on a fresh clone, with
restic, rclone and the aws cli on real processes. Those clients had worked since `d725d50`, but flaky tests of the
transport and the mesh kept the suite red while the lab was being built, so it comes after `baseline`.

`baseline` is commit `c04e5f1`, the first with which `evening-peak` ran to the end with a valid report both at
full size and at `--scale 0.25` on one machine. Each row is one whole run with the file's seed:
`keyroute-lab run workloads/evening-peak.json --scale F`. None had a violation, and all were valid.

| System | Scale | Processes | Machines | On time | By bytes | Worst 10 s | Uplink bytes per object byte | `browse` p50 / p99 |
|---|---|---|---|---|---|---|---|---|
| Keyroute | 1 | 1,000 | 12 of 8 cores | **99.64%** | 98.00% | 99.21% | 1.51 | 295 / 864 ms |
| Keyroute | 0.25 | 250 | 1 of 32 cores, shared | 99.68% | 97.78% | 99.06% | 1.48 | 245 / 744 ms |
| Keyroute | 0.05 | 50 | 1 of 8 cores | 99.53% | 96.59% | 97.29% | 1.37 | 229 / 825 ms |
| Garage 2.2.0, no NAT | 0.05 | 50 | 2 of 8 cores | 55.02% | 46.14% | 20.56% | 1.29 | 295 ms / 300 s |

All were Linux virtual machines. The 32-core one is AMD EPYC, as were the 8-core ones that I looked at; their speeds vary.
One run says little about the last digit: commit `ba5958f`, a few minutes older, scored 99.84% at scale 0.05.

## Where the misses are, at full size

Of 539,838 requests, 1,052 found every copy asleep, 721 had a late first byte, 108 were refused by busy holders, 64 were
late and one was cut. HEAD requests were 100.00% on time. The weak streams are the large reads: `watch-film`
84.8% (46.7% at scale 0.25), `open-original` 93.9%, `watch-clip` 93.9%.

Laptops used 11.6 cores and a median of 42 MB each, gateways 9.9 cores and 56 MB. The routers carried 245,000 packets a
second with 7.4 cores, 1.1 ms late at p99. Only 0.01% of calls went over the trees, so this score says little about them.

The machines' clocks drifted apart, and the history check had to allow 18 ms for keys that several of them used. A
stale read younger than that would pass there. The runs on one machine allow nothing.

## Garage

It ran with three copies, a zone per home, both fsync options on, compression off, two worker threads per node, and
otherwise its defaults, under the lab of commit `ba5958f`. Its replies were checked and read back; its disks were not audited.

It was 94-100% on time until the first lid closed, about 70% soon after, and 14-38% from 190 s to 305 s. Requests that
went to a sleeper waited for its 300 s timeout, and thousands found fewer than two of three replicas. A shorter
`rpc_timeout_msec` was not tried, and would probably help with the first.

Scale 0.05 is the largest at which it came up. Larger clusters were started all at once, which an operator would not do:

| Scale | Machines | Result |
|---|---|---|
| 0.25 | 1 with 128 GB | Out of memory within a minute, at about 650 MB a node. |
| 0.25 | 10 with 32 GB each | Out of memory within 45 s, once the routers kept up with its start-up traffic. That machine also held TCP buffers left by two earlier tries. |
| 0.1 | 4 of 8 cores | Connected, then used all the CPU after the layout was applied, and timed out. |

## What stood in the way

- With 250 Keyroute processes on 8 cores (`ba5958f`, `9eee484`) the cooperative never formed: handshakes and index
  calls timed out and were retried, each host sent about 20 MB of control traffic in two minutes, and no bucket could be made.
  With 83 on 8 cores it formed in 7-11 s. Real laptops do not share a processor, but the collapse fed itself.
- The first full run (`9eee484`) waited on 1,765 blocks with two copies. They were the film's, whose third copies went one
  at a time, 2.5 a second. Sending several at once fixed it.
