Packages: mesh. Release: 0.1. Status: current.

# Coordinates that name nodes, and how many trees

## The problem

Yggdrasil's router delivers 69-72% of probes through bedtime. Its coordinates are ports on a path from one root, so a
change anywhere above a node makes its coordinates worthless, and a new root makes everyone's worthless at once.

## The choice

A label lists a node's ancestors by the first 32 bits of their ids, for every tree, and up to eight other neighbours.
It says only "these links exist". Three things followed that were not planned:

- Nothing has to be done to replace a tree beside its old self. A chain stays usable while its links stand, whatever
  the root or epoch. So a dead root can be given a lazy 12 s, and locators can be republished over 6 s.
- Chains of different trees join wherever they share a node. The static model, which compares within each tree, gives
  2.8 hops for 8 trees at degree 16. The router measures 2.54, at a mean degree of 19.5, so the two are not quite alike.
- A forwarder can strike the broken part out of the packet's label, which makes detours safe: the label only shrinks.

Links are granted once ("this key is my neighbour") and a path is a chain of grants, so a change of path costs no
signature. The price is that a hostile host can go on naming a link that it once had.

Locators go to every root, and stay with each node on the way, instead of with hosts chosen by hash. Reaching a host
chosen by hash needs that host's coordinates, which is the question being asked; a root is reached by going up.

## Trees and degrees

`keyroute-lab mesh steady|blackout --trees T --degree D`, 600 nodes, seed 1, at 31b27cd. The degree asked for is a
floor: links that others ask for, and two inside the home, come on top.

| Trees | Degree asked | Mean degree | Hops | Busiest node | Control at rest | Blackout: delivered | Outage p99 |
|---|---|---|---|---|---|---|---|
| 1 | 8 | 10.7 | 3.91 | 23.9% | 0.06% | 94.12% | 12.5 s |
| 1 | 16 | 19.1 | 3.14 | 20.4% | 0.10% | 97.03% | 5.0 s |
| 4 | 8 | 11.3 | 3.20 | 4.8% | 0.12% | 99.94% | 0.5 s |
| 4 | 16 | 19.2 | 2.70 | 2.8% | 0.18% | 99.98% | 0.5 s |
| 8 | 4 | 8.6 | 3.43 | 2.2% | 0.14% | 99.93% | 0.5 s |
| 8 | 8 | 12.2 | 2.95 | 1.4% | 0.21% | 99.98% | 0.5 s |
| 8 | 16 | 19.6 | 2.53 | 1.1% | 0.28% | 99.99% | 0.5 s |
| 8 | 24 | 27.9 | 2.35 | 1.0% | 0.39% | 99.99% | 0.5 s |

Four trees would do for sleep. Eight were kept because a hostile home then spoils an eighth and not a quarter, and a
cooperative of seven homes, hashed into trees, still gets four or five. Degree 24 buys 0.18 hops for 40% more control
traffic.

## Wrong guesses

- The first version lost 0.05% in `steady`. When two handshakes crossed, each end sent in a different session, and the
  older was retired after a minute.
- A host with three links into one home refused a fourth, even to a laptop that knew nobody else. That laptop stayed
  alone for good. Likewise 64 slots for members left 103 of 200 gateways outside a cooperative of 12 hosts.
- A device without a roster took every neighbour for a host, and sent its replies into a gateway, which acknowledged
  and dropped them. Links now say who carries transit.
- A host that was full of links that others had asked for never took up its own configured peer. When hubs filled up
  first, the mesh stayed in islands for good, each of them routed. A link to a host under other roots now always gets a slot.
