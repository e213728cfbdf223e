Packages: presence. Release: 0.1. Status: current.

# Hosts learn of a closed lid by gossip, not by heartbeats

## Problem

A silent seat must be replaced within 2 s, and control traffic must stay under 0.5% of an uplink: 12.5 KB/s for a
home of 2.7 laptops. A host has about 8.5 seats, so about 34 co-seats, each three hops away.

## Options

Counted for 600 hosts and 400 gateways, not run.

| Design | Packets a second at rest | At bedtime (one lid a second) |
|---|---|---|
| Co-seats ping each other twice a second | 122,000 | the same |
| Only gateways' time-outs report silence | 0 | few, but an idle partition loses its seats unnoticed |
| Neighbours gossip a lost link, fan-out 5; tables compared every 10 s | 200 | about 4,600 more |

## Choice

Gossip, with the gateways' reports as a second source. The mesh already watches its links, so detection is free.
Gateways get the same hints, and use them to choose seats, volumes and copies.

A hint decides nothing about safety, and a seat is pinged before it is moved. Turns are counted, not timed: a host
that hears of its own sleep answers with the next turn.

## Trap

A laptop that wakes sees every link lost, and would announce sixteen sleepers. A notice is sent only if another
neighbour answers while the lost one does not.
