Packages: mesh. Release: 0.1. Status: current.

# Telling what a NAT does, with no server

## The problem

Going straight to an open port, answering through a hole untested, and knowing that a punch is hopeless all rest on
each node's claim about its own NAT. A wrong claim costs its peers a lost call and a timeout.

## What failed

A node asks a neighbour to have third parties knock, and a knock from an address that it never sent to proves an open
port. The first version took "never sent to" from its table of peers. But knocking at others also opens the NAT. In the
simulator (300 hosts, 200 gateways), 67 of 432 nodes behind NAT claimed an open port after 24 s, and a cold call's p99
was 336 ms. With every send recorded in a small bit set, no claim was wrong and p99 was 94 ms.

Three more cases came from tests:

| Case | Wrong claim | Fix |
|---|---|---|
| A small mesh, where a node has soon sent to every address | open taken for address-restricted | any first packet from a new address counts as a knock |
| A restart, whose earlier mappings let knocks in | port-restricted taken for address-restricted | the verdict is saved, and stands for 5 minutes if the public endpoint is the same |
| Any other false "open" | | peers that had to come the long way say so, and outvote those that got in |

A knock from a second socket would settle the restart for ports but not for addresses, so it was not built.

## Assumptions that did not hold

Mappings were assumed to last 30 s and lines to carry 1,500 bytes. `hard-nats.json` has 15-40 s and 1,400. Both are
now found out by the node concerned and stated in its locator, so that one node learns once, instead of each of its
peers learning by failure. Packets are split below the session and not shrunk above it: that covers paths, handshakes
and relayed packets with one mechanism, and costs twice the packets on those lines only.

## The handshake's cost

A handshake is ten X25519 operations over both ends. The standard library takes 38.5 µs for one, and
`cloudflare/circl` 26.7 µs, or 16.7 µs for a key. All Diffie-Hellman is 1.9% of the nodes' CPU in the full-size run, so
the dependency was not taken.
