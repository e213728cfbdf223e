Packages: lab. Release: 0.1. Status: current.

# How the lab moves packets

**Problem.** A thousand unmodified processes need NAT, queues and delay, and the kernel here has no netem. The reference
workload sends about 300,000 packets a second, so the routers' CPU per packet decides how many machines a run needs.

## Batches

Nodes send UDP in segmentation-offload batches. A 20 Mbit/s line spreads a batch of eight over 4.8 ms, so a faithful
router that delivers each packet at its own time makes eight writes and wakes the receiver eight times.

`go test ./lab/netem -run - -bench Routers -benchtime 4x`: 250 devices, 100,000 packets a second, 4 router threads, on a
shared 32-core EPYC virtual machine.

| Option | System calls per packet | Router CPU per packet | Lateness p99 |
|---|---|---|---|
| Single packets in, single packets out | 2.0 | 13.1 µs | 0.5 ms |
| Batches in, single packets out | 1.13 | 11.1 µs | 0.6 ms |
| Batches in, trains out | 0.38 | 7.8 µs | 0.4 ms |

A train is the packets of one batch that leave the uplink within `jitter_ms` of each other. The workload allows each
packet that much extra delay, so the wait for the train's last packet is spent from the jitter and nothing is added.
Each wire packet is still queued, charged and lost alone. The price: jitter inside a train is not independent, and a
receiver cannot time the gaps inside one, much as behind Wi-Fi aggregation. With `jitter_ms` 0 there are no trains.

I expected the cost to fall with the number of calls. It fell by 40% for 81% fewer. `perf` put about half of the routers'
time in the TUN write, which runs the receiving stack and wakes the process, and over a quarter in the 2,000 sleeps a second.

## Polling

Routers sleep to the next 0.5 ms tick and then poll, so no sender pays to wake one and trains pass between threads
without a signal. An event-driven router was not built. The whole lab process gets real-time priority while it measures,
since Go hands a locked goroutine through ordinary threads each time it preempts it.

## What "unshaped" keeps

Only rates, queues and loss are lifted for the preload. Delay stays, as a pacer that had learnt a round trip near zero
would read the real one as a standing queue. This was reasoned, not measured.

## No outer namespace

Network namespaces do not nest. A device's has a loopback and a TUN and nothing else, and routers write only to other
TUNs, so an outer one would isolate nothing more, and it would cut the lab off from other machines. The namespaces are
anonymous, nodes die with the thread that started them, and a janitor in its own session removes the files when a pipe
closes. A test kills the lab's process group and checks both. A thousand devices take 2.1 s to make.

## What went wrong

- One router per 80 devices was too few for small runs. Garage's start-up gossip held the only router of 25 devices at
  96% of a core, and one device's TUN dropped 22,000 frames that no figure showed. TUN overflows now count against
  `valid`, and the number of routers goes with the square root of the devices.
- 250 Garage nodes took all 128 GB of a shared machine. A run now stops when 5% of memory is left.
- Killed TCP programs left 30,000 orphaned sockets and 8 GB of buffers on a machine for minutes. Devices now give up on
  orphans after one retry.

## Several machines

Trains carry their due time, and cross in one TCP stream per pair of machines, written at most every 1.5 ms. UDP would
add losses of its own. The shortest emulated one-way delay is 10 ms, which hides the transit: between two machines,
lateness p99 was 0.6 ms.

The machines' wall clocks agreed only within tens of milliseconds, which would hide a stale read of a round trip's age.
Each write carries a timestamp instead. The least apparent transit in each direction brackets the true offset, whatever
the asymmetry, and the bracket is tracked through the run so that drift counts. The history check is loosened by the
worst of it: 0.8 ms in a 10 s run on two machines, but 18 ms in a whole run on twelve, as it grows with the length of the run.
Correcting each record by the offset of its own time would remove that part, and was not built.
