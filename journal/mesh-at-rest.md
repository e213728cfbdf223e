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
