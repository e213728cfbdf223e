Packages: block. Release: 0.3. Status: current.

# Readers keep what they read, and hosts refer others to them

Figures are simulated as in [reader-pull-first.md](reader-pull-first.md), unless they say otherwise.

## The problem

At four times the evening's rate, members ask for about 610 MB/s and the hosts' lines carry under 450. The rest must come from members' own lines.
Each block used to hash to one gateway, and a reader uploaded it there. Those uploads were 0.10 bytes for each byte read. They served only whole
blocks, gave a hot block one uplink, and relied on a gateway that may be asleep.

## Options

| | A cache by hash (a12b2de, and 5bb2a43) | **Keepers** (131c1d3) |
|---|---|---|
| Finding it | Known in advance | One more round trip, paid only under load |
| Filling it | An upload | A notice to each host |
| A hot block | One uplink, and a second mechanism for crowds | As many keepers as it needs; crowds use the same one |
| Ranges | No | Any run of chunks |
| Its gateway sleeps | Every reader of its blocks asks in vain | One reader is let down, and tells the hosts |
| All holders sleep | Still found | Found through the next hosts in the ranking, which the keeper tells |

The two were compared only as whole programs, so other changes are mixed in. At full size and four times the rate, keepers served 46% of pulls and all uplinks
carried 1.31 bytes for each byte read (4b2991f).

## Who keeps

**First version:** keep if the host has seen another reader in two minutes. At four times the rate that was a third of all reads, so an entry lasted about 6 s, and
the blocks of a popular clip were gone before their next reader came.

**Now:** the host states the gap between a block's readers, and a cache takes it only in place of an entry that is read less often (91fe8fe).

| 4.2 times the rate, scale 0.15 | Blocks kept | 1 MiB reads on time | A preview's p99 |
|---|---|---|---|
| Ignore the gap | 4,592 | 89.9% | 516 ms |
| **Half the stated gap** | 3,090 | 94.2% | 449 ms |
| The whole gap | 2,472 | 92.0% | 449 ms |

A large object's blocks are each read seldom, so a block is also kept at its first read if the object has other readers and the host had a queue. At scale 0.3 that took large reads from 85% to 90%.

## When to refer

A referral costs a round trip and a first contact. Left to their own estimates, readers turn to keepers only when a host's queue is that long, which is too late for everything that cannot be cached.
So while the queues that a gateway hears of average over 25 ms, it has hosts decline what a keeper has. With that off, hosts sent 0.78 bytes for each byte read in place of 0.66, and a preview's p99 rose from 432 to 586 ms.
At the usual rate and full size, keepers served 3% of pulls.

## Crowds

80 gateways fetch 12 MB at once:

| Version | The last is done |
|---|---|
| No rule for crowds | 65 s, and 17 refused |
| Join no long queue; seek three blocks at a time; follow earlier keepers | 26 s |
| Also leave hosts to blocks that have no keeper (not committed) | 25 s, against 22 without it in the same pair of runs |
| **Join no long queue, and nothing else** (c5ae3e5) | 16 s |

The narrow window came from the old reader, where questions swamped the holders. Here it kept the whole crowd on the same three blocks, each of which takes about 4 s to spread.
Questions now thin out as a read waits. In the lab, with 60 gateways and 20 MB, a12b2de took 33 s, the narrow window 37 s, and the last version 24 s.

## Not cured

When a film's three holders all close, keepers have only the few blocks that were just watched. With caches of 4 MB, 29% of that run's ranges failed. Only spare copies of the film help.
