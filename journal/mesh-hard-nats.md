Packages: mesh. Release: 0.2. Status: current.

# Hard NATs: sprayed holes, hatches, and news of a new address

## The problem

`hard-nats` was the worst workload: 74.6% on time at scale 0.3, and 35.0% at its full size, which had never been run. Nearly
all misses were late first bytes, and most were at gateways behind symmetric NATs. Such a gateway reaches a tenth of the homes
directly. By the shares of NAT kinds, about 46% of reads have no holder in direct reach, and all of those crossed the tenth of
homes that can be doors. Their queues overflowed, and each object byte cost 4.8 of uplink. Meanwhile the uplinks of the
port-restricted homes, a third of all, could relay nothing.

No choice of holder or relay adds capacity, and a relay cannot cache what it carries, which is sealed end to end. So the
design had to make port-restricted homes reachable from symmetric ones.

## Steps

Single runs on 8-core machines, without the audit. At scale 0.3, two or three ran on one machine at once.

| Step | Scale 0.3, seed 1 | By bytes | Uplink for a byte | Full size |
|---|---|---|---|---|
| Before (8073cfd), two runs | 74.6%, 69.7% | 61.1%, 56.0% | 2.37, 2.54 | 35.0% |
| Sprayed holes alone (as in f065284) | 85.6% | 80.1% | 1.87 | |
| Their far ends relay too (69c5b32) | 95.6% | 93.0% | 1.65 | |
| The same with no limit to speak of on spraying | 93.9% | 90.5% | 1.58 | |
| News of a new address (9cc5506) | 99.6% | 98.9% | 1.62 | 99.1%, 99.1%, 98.5%; seed 1: 97.4% |
| Bulk data kept off the doors (0f3a80c) | | | | 99.8%; seed 1: 99.1%, 99.4% |

**Holes.** One costs about 550 packets and as many entries in two routers. The full size has some 6,000 pairs of a gateway
and a host that could use one, which no home router should be asked for. And 30% of pairs are symmetric at both ends.

**Hatches.** A node with a few holes has a few relays of its own, if its peers know of them. The first plan was to name one
in the locator as a door, but a door must be punched to before use, which races the read. Naming all of them to the peer, by
8 bytes each, lets it take one that it already reaches. Two symmetric nodes with a dozen holes each usually share one.
Locators did not change, so older nodes see nothing new. With hatches, lifting the limits on spraying gained nothing at this scale.

**Addresses.** That left 384 of 388 misses in the 35 s from the first change of address. A node learned of its own change only
once most of its links had timed out, and then each peer found out by a timeout too. Yet peers with open ports see the change in
the first packet. Now they say so, and the node tells its recent peers. In the simulator, with a third of the addresses
changing, calls that took over 0.7 s fell from 370-921 in 30,000 to 12-78, over four seeds.

**The first minute.** At full size most of the remaining misses came while holes were still few. The budget that held
them back was the port-restricted end's. The options are switches in 09bc815. Runs of one setting differ by up to half a point.

| Full size | Seed 102 | Seed 1 |
|---|---|---|
| None | 98.52% | 97.39% |
| A read weighs the load that its relay states | 98.34% | |
| A symmetric pair makes a hole to a common hatch | 98.89% | |
| Both, and a door not heard from counts as busier | about 99.4% | 98.48% |
| Those, and twice the budget at the port-restricted end | | 99.02% |
| Those, and a cold hatch is punched to while the door is busy | | 99.21% |
| Without the larger budget: doors always rank below hatches | | 98.44% |
| Without it: only hatches heard in the last 12 s | | 98.32% |
| Without it: reads ignore what relays have lately cost | | 98.59% |
| Everything | | 99.54% |

Only the budget is clear of the noise by itself. The 12 s rule was dropped. The learned cost was kept, since it did no harm here and
refusing reads rests on it.

## When to spray

A hole costs the symmetric end 8 ms of CPU. In `evening-peak`, whose doors have room, every such node still went on to its 24.

| A pair under 1 MiB gets a hole | `evening-peak`, scale 0.2, 120 s: packets sprayed | On time | `hard-nats`, full size, seed 1 |
|---|---|---|---|
| never, nor any other | 0 | 99.84% | |
| always (0f3a80c) | 299,000 | 99.75% | 99.1%, 99.4% |
| if its own relay is 30% loaded (9430abb) | 107,000 | 99.87% | 98.2% |
| if the doors in use are 25% loaded, on average | 74,000 | 99.73% | 99.05% |
| the same at 15% (kept) | 121,000 | 99.86% | 99.4%; 98.4% when its preload shared the machine |

On two machines and seeds 102, 1 and 2, the kept rule gave 99.60%, 99.39% and 99.75% in `hard-nats`, and always spraying gave 99.83%, 99.39%
and 99.91%. That eighth of a point, lost mostly in the first seconds, buys 60% less spraying where it is not needed.

The scores of `evening-peak` differ mostly by copies asleep. At 2.6 times its read rate (scale 0.15, no faults), spraying took it
from 98.70% to 99.45-99.52%.

## Not aiming at strangers

A symmetric node cannot show its address to the sprayer, as no packet passes between them yet. Its own word, or its own
door's, would let any member aim a thousand packets anywhere. At first the sprayer's door handed the peer a nonce at that address.
But doors are chosen by the load that they claim, so a hostile member could become one, keep the nonce, and have 4,096 packets and then 8 a second
sent to anyone. A budget for packets that make no hole only bounded that, and spraying is on by default.

| Option | Why, or why not |
|---|---|
| Turn spraying off by default | `hard-nats` would fall back to about 75%. |
| Ask two doors | A member's devices are free, so it could be both. |
| The peer shows signatures of its address from hosts in two homes (kept) | A home takes *t* members to admit, and nobody keeps two. |

A voucher names the sprayer's nonce, so one from an address that the member once had is no use. It is sent only to the address that it names, so a forged
source gains nothing. The test gives the liar the keys of a home's laptops and of the sprayer's door, and tries eight kinds of false proof: no packet reaches the bystander.
The price is about four signatures and four checks at each end, and that each end needs links to upgraded hosts in two other homes.

The budget for waste stays, a twelfth of the other, which the one attempt in sixty that fails honestly seldom reaches.

## Wrong guesses

- That the relays were merely badly shared. Choosing by stated load, alone, changed nothing.
- That the symmetric end's budget would bind. A port-restricted host shares its home's with its siblings, and every gateway asks hosts.
- That some dips of several seconds were the mesh's. They came in all the labs on a machine at once, or with the emulator itself late,
  and the machines lost up to a fifth of their time to other tenants. Single-machine runs with such dips gave 95.5-98.9%, and one invalid one 77%.
  They are left out above.

Only emulated NATs have been tried. They draw ports evenly and never block a scan.

## With punching off

`evening-peak` at scale 0.1 with `--set punch=false`, no faults, 60 s. It was measured to find the limit, and not mended.

| Homes with open ports | Read rate | On time | Uplink for a byte delivered |
|---|---|---|---|
| 15%, as in the workload | 0.1 | 30.7% | 15.1 |
| | 1 | 8.8% | 25.6 |
| All, in a copy of it | 0.5 | 86.1% | 4.26 |
| | 1 | 63.6% | 4.47 |

Without punching, a link needs an open port at one end, so nearly every byte crosses one of three host homes, which have 7 MB/s
between them. A tenth of the read rate, with the writes, is 3.1 MB/s of objects before any copies, headers or second crossing. Even with
every port open, a byte costs three times the 1.4 that it does with punching. Only a shorter path would help, which is what punching is.
