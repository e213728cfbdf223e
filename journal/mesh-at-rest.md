Packages: mesh. Release: 0.3. Status: current.

# Less traffic at rest, and three faults of the trees

## Keepalives

Nine tenths of a host's traffic at rest was keepalives, each with eight heartbeats, on 20 links every 2 s.

| Option | Why, or why not |
|---|---|
| Send heartbeats only to children | Old nodes take a missing heartbeat for a lost tree. |
| 3 s to children, 7 s to other hosts, 9 s to the rest (kept, 78ec8fe) | No new format. A sleeper's first neighbour still misses it soon, as their keepalives are spread out. |

In the simulator a host went from 2,643 to 1,197 bytes a second. A path may now trail the newest heartbeat by as long as its neighbour has been quiet, or slow links would have looked cut off.
The cost is that a dead door is noticed later: with no roster and 30% of nodes gone at once, 92% of probes arrived in the first two seconds, against 95%.

Members' devices also publish a new label within 3 minutes, not 6 s, while their doors still reach them. Every root checks every locator, which was a sixth of the busiest hosts' CPU.

## Three faults

| Fault | Cause | Fix |
|---|---|---|
| A second outage 13 s after 30% of nodes go, with no roster | All eight roots timed out together, and every node dropped every path. | A node keeps its place until a new root comes. The worst second went from 96.7-97.8% to 100%. I could not reproduce the 82% that was reported. |
| One late check lengthened a pair's route for ten minutes | Any failure was taken for a hostile forwarder. | 15 s, doubling. It is ten minutes only once a repeat has overtaken the first copy. |
| A newcomer found every slot for strangers taken | With 24 addresses in them, it had to wait until one was 30 s old, and then win a race. | An address that has had no turn in ten minutes takes the oldest slot at once. |

## Splitting the router (3d9cfe5)

One type had 259 methods. Two layers would have left the lower at 3,400 lines. So there are three parts over one shared table, and each lists the few calls that it makes upwards.
The table is the price: its peers still hold every part's fields.

## Measured again

| Row | Seeds 1, 2, 3 |
|---|---|
| No roster, 300 nodes, 30% gone at once: the first second | 99.6, 99.2, 99.5% delivered, and then 100.0% in each of the next 39 |
| A key flood behind NAT: the slowest of five honest strangers | 7.0 s, never, 7.0 s |
| The same with 1,024 cells in each budget, in place of 256 | 5.5, 9.5, 9.1 s |

A stranger that shares a cell with a flooding address is refused with it, at every hop. Counting each source in two of 256 cells only cut such refusals from 16% to 10%, so there are simply more cells.

`at-rest --scale 0.4` at 906ceda had a host send 1,536 bytes a second, against 2,500 at a12b2de and a target of half. A third of all bytes were now the index's, and one burst of 20 s, which I did not trace, was a quarter. Its eight gateways sent 1,715 each, against 950,
because they have become the hosts' doors: two thirds of it was relayed.

## Two faults of elapsed time and of silence

A write whose answer was lost as the lid closed could run twice after waking, when the server had forgotten it. The guard compared the time with the last timer's deadline, but the first timeout after waking may only wait on,
which moved the deadline. It now counts from when the request left, by both clocks (358a385).

One end-to-end run never heard of a laptop's sleep. The mesh reports no lost link in a node's first five seconds, which is the likely cause, though I did not reproduce it. Presence now checks every host that leaves a node's links.

## Figures as the manual once gave them

### Traffic at rest

| Sent in 30 days | A host | A member's device | Recorded in |
|---|---|---|---|
| `at-rest.json --scale 0.4`: 62 hosts and 8 devices, held open by `up` with empty buckets. One run of 90 s, on three busy cores. | 4.4 GB | 4.9 GB | `26c7a893` |
| `TestTrafficAtRest` in `lab/meshsim`, the mesh alone: 60 hosts, 120 devices | 3.4 GB | 0.35 GB | `28c1aa03` |

Where devices are few, most of what they send is relayed for hosts. A `metered` device relays nothing.

`TestIdleOpenLaptopSendsMore` has twelve homes behind Linux routers, four of them symmetric, and one open port. In two runs of 90 s on two busy cores, the laptop with that port sent at 17 and 25 GB a month, and the others at 2.5 to 4.5.
