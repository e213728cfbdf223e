Packages: lab. Release: 0.4. Status: current.

# Packets between machines wait until they are due

**Problem.** At 6,000 requests a second, on 29 machines, the lab itself used 58 cores, and the nodes 63.
Each machine wrote to every other each 1.5 ms, so the cost grew with the square of their number, and most writes carried one or two trains.

**Options.** A longer fixed interval would make the packets of the shortest lines late. But every packet has a time at which it is due, 10 to 35 ms ahead.
So a link now writes when its most urgent packet has 10 ms left, which is the transit that the lab allows.

| `evening-peak` | Writes | Machines | The nodes' cores | The lab's | Packets late, p99.9 |
|---|---|---|---|---|---|
| 1,500/s | Every 1.5 ms | 11 | 24 | 17 | 1.8 ms |
| 1,500/s | When due | 10 | 25 | 10 | 0.5 ms |
| 6,000/s | Every 1.5 ms | 29 | 63 | 58 | 3.0 ms |
| 6,000/s | When due | 17 | 52 | 21 | 1.3 ms |

These were one run each, on different machines and with different builds of the product. The emulated delays are the same.

**A wrong reading.** `machine_busy` is the busiest machine's share, and not the mean. In one run the machines ranged from 32% to 79% with much the same work.
