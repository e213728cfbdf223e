Packages: mesh. Release: 0.4. Status: current.

# What a host keeps of 4,000 gateways, and timers that woke it for nothing

## The problem

With 4,000 gateways the median host peaked at 69 MB and the largest at 84, against 52 and 60 with 400. That run left no profiles, and needs 35 machines. So the parts were weighed one by one, at `cabdba9`.

| Part | Size | How it is known |
|---|---|---|
| The program's own pages | 21.5 MB, and 1.5 MB of libc unless built as for a release | A host's `smaps`. The program's text and tables have grown by 3.8 MB since `a12b2de`. |
| Live heap among 24 laptops and 249 gateways | 7.7 MB | The mean of 14 heap profiles, less the profiler's own |
| A roster of 4,000 members and 4,600 devices | 3.1 MB | The heap before and after opening one |
| The mesh's state for each gateway | 2.7 kB idle, 4.7 kB after a call | `BenchmarkBytesPerCaller` in `mesh/router` |
| A buffer in the CBOR library's pool | 0.9 MB a host | Profiles at full size. It had once encoded a block, and was never dropped. |

Every member accepts 91 shared buckets, so most hosts should have a session with most gateways. At 4,000 that would be 11 to 19 MB, about the size of the difference. That is a calculation, not a measurement.

## Memory

| Option | Verdict |
|---|---|
| End idle sessions sooner | Each call would then cost a handshake, five X25519 operations at each end. Not built. |
| Shrink the 952 bytes of `Peer` | It is a third of the cost, and most of its fields are in use on some path. Not built. |
| **A dormant form after 30 idle seconds** (`da601a7`) | Keys, counters and the encoded locator, in two objects. The next packet or call restores the peer. |
| Dormant sooner, between the renewals of a hole | The state of the path would have to be kept too. Not built, so a gateway that renews its hole stays whole. |
| Let the linker drop unused methods | `kong` and `dbus` look methods up by name, which turns that off. |
| A smaller roster | Its largest part is the charter, at 0.9 MB. Left alone. |

A dormant session has no replay window: every packet up to the newest counts as seen. A device that is revoked meanwhile loses its session.

The same commit frees an answered handshake, which an emptied slice had kept alive for as long as the peer, and drops expanded keys after 3 s in place of 15.

| Bytes for each gateway | Before | After |
|---|---|---|
| Idle | 2,687 | 881 |
| Within 12 s of a call | 4,730 | 2,678 |

## Processor time

A host among 24 was woken about 240 times a second, at nearly 100 µs each. The profile is flat, and its top entries are first touches of maps and spans. Go's monitor thread adds 8%,
as it wakes for every timer and every ordinary system call.

So calls now share one timer, the router drops timers whose answers have come, and holes are renewed in the tick (`b9ac037`). I expected a tenth. **Gateways that are mostly idle gained 5 to 10%, and hosts nothing that shows above the noise.**

The table gives milliseconds for each request, on four cores of a busy machine. "After" is `cabdba9` with only `da601a7`, `b9ac037`, `f7b568b` and `3eadb0e`; the first run in each of the first two rows lacks the last. In most runs of those rows some blocks were still on stand-ins at the start.

| Run | Hosts before | After | Gateways before | After |
|---|---|---|---|---|
| `evening-peak --scale 0.03 --duration 80s --no-faults`, seeds 1 to 3, side by side | 7.07, 7.08, 6.00 | 6.84, 7.06, 6.15 | 4.96, 4.75, 4.40 | 4.73, 4.76, 4.51 |
| `all-members` with 6,000 `others` and a film of 100 MB, `--scale 0.04 --duration 45s --no-faults`, in turn | 9.87, 9.08 | 9.20, 9.17, 9.12 | 14.2, 13.5 | 12.9, 12.8, 12.8 |
| `all-members --scale 0.06 --duration 90s`, one run each | 11.6 | 11.0 | 11.7 | 10.4 |

`BenchmarkFirstCalls` gives the same round trips as before: means of 1.045, 1.088, 1.424 and 1.103, against 1.045, 1.088, 1.441 and 1.105.

| Other option | Verdict |
|---|---|
| A profile-guided build | 7.13 and 6.12 ms against 7.06 and 6.15, and 0.8 MB more program. Dropped. |
| Fewer signature checks | I suspected them, as [before](mesh-many-gateways.md). The simulator with 600 hosts and 4,000 gateways counted 0.2 a second for a host at rest. While 30% of the lids closed it was 8, and about 100 at most. Left alone. |
| Reading a train in one go | Data packets are the largest share of the wake-ups. It would delay every last packet. Not built. |

## What is left

Neither target was confirmed at full size here, and 5% of a core is out of reach this way: the busiest host uses 5.6% with only 400 gateways. A request at full size costs 10 to 14 calls, and most go to the index, where every seat is asked.
With 4,000 gateways the index also sends 15 kB for each request, against 6. One likely cause is that every seat sends its whole chain to a gateway that has missed an epoch.
