Packages: mesh. Release: 0.3. Status: current.

# Where a node's CPU goes

## The problem

At four times the evening's rate, the machines' CPU limited what the lab could measure. The profile is flat: system calls take 28% and the scheduler 18%, and the first touch of any structure is a cache miss.
A node's threads ran for about 95 µs each time that they were woken. So the count of wake-ups matters more than any one function.

## Fewer wake-ups

`evening-peak --scale 0.05 --rate 4 --duration 25s --no-faults`, one run each on four cores of a busy machine, with temporary counters. Events are in thousands.

| | Before | Full trains among siblings (kept) | And trains sent 4 ms early if awake anyway |
|---|---|---|---|
| Arrivals of data | 150 | 141 | 135 |
| Small calls and replies | 110 | 109 | 108 |
| Acknowledgements | 78 | 52 | 51 |
| Pings and their answers | 75 | 48 | 45 |
| Timers | 53 | 36 | 17 |
| Announcements to siblings | 28 | 26 | 26 |
| All | 507 | 423 | 393 |
| Cores of all nodes | 2.55 | 2.68 | 2.57 |
| On time | 99.69% | 99.91% | 99.73% |
| A HEAD's p50 | 82 ms | 88 ms | 93 ms |

Siblings had each sent short trains at the full frequency. Up to three now send full ones less often. With no such bound, 13 laptops kept 137 ms of queue in the simulator, and a resident's PUT took 391 ms in place of 142.
Sending early is in 361161a, and 80f1605 took it out for the sake of small calls.

These runs show no saving in CPU: other work on the machine moved it by more than the expected tenth. The change stays for its counts, and because control traffic fell from 15.9 to 11.4 MB.

Reading a train in one go would remove more than half of the arrivals. But Go's poller wakes for every packet even while the reader sleeps, so it needs a poller of our own, and it delays every last packet. Not built.

## Under overload

A full-size run that had collapsed showed two costs that quiet runs hide (04604a5).

| Cost | Share of CPU | Change |
|---|---|---|
| Growing new goroutines' stacks | 7% of a host's, 5% of a gateway's | One large frame at the start: 1.3 µs in place of 5.2 in `mesh/stack`'s benchmark. It replaced a pool of two workers, which bursts went past. |
| `Path`, asked for each source of each waiting read | 11% of a gateway's | The answer is kept for 50 ms. |

Replies of one packet are still not paced. Seven seats on 4 Mbit/s lines, asked 400 times a second, never recovered from their first seat change, and overflowing modems probably kept them down.
