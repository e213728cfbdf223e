Packages: mesh. Release: 0.1. Status: current.

# Small calls go through holes and doors, not over the trees

## The problem

A gateway calls each host about every 25 s, so most calls are cold. The design sent them over the trees and kept holes
for bulk data. But each routed hop is a packet, an acknowledgement and two wake-ups, and every read then had to punch anyway.

## The options

- **Trees** (c443a62). Small calls are routed, unless a transfer has left a path open.
- **Doors** (kept). A locator names three neighbours with open ports. The call goes through one, with an opener sent
  straight at the peer, and the answer comes back through the hole untested. A door is also the relay for bulk data, so
  relays need no allocation and keep no state.

| | Trees | Doors |
|---|---|---|
| Simulator, 300 hosts and 200 gateways, from no sessions: packets for a call | 16.3 | 4.6 |
| p50, p99, p99.9 | 73, 133, 394 ms | 40, 111, 158 ms |
| Lab, `evening-peak` at scale 0.1, no faults, 60 s, one run each: HEAD p50 | 97 ms | 76 ms |
| On time | 99.98% | 99.94% |

The first is `go test ./lab/meshsim -run '^$' -bench ColdCalls -benchtime 1x`. The lab run cannot tell the two apart on
the headline: with 60 hosts, reads keep most holes open, and only 5% of the trees' calls were routed. Doors were kept for
the simulator's figures, which have the full-size run's gaps between calls. The trees were never run at full size.

The trees remain as the way to look keys up, and as the fallback: 0.01% of calls in the full-size run.

## Doors were unevenly loaded

Everyone took the first open gateways that they heard of. Hosts for each of 30 doors:

| | Fewest | Most |
|---|---|---|
| First heard of | 0 | 65 |
| Doors state their count, and hosts keep moving to the emptiest that they are linked to | 0 | 92 |
| Each link is weighed once, when its count is fresh (21555c9) | 16 | 28 |

The second moved everyone at once on the same stale counts.
