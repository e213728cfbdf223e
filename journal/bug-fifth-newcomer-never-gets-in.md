Packages: mesh. Release: 0.6. Status: current.

# Four waiting devices locked every further one at their address out

**Fixed.** **Found by** a model tester of the network, on real processes behind Linux routers.

**How it showed.** Five people asked to join from one public address. The fifth was voted in, and her device never learnt it.

**Cause.** A laptop gives strangers at one address four links, and never took one back. A device shows its claim only over a link.

**Fix.** They queue. One that has had its link for 10 s gives way to the one that has waited longest.

**Test.** `TestEveryStrangerAtOneAddressGetsALink`.

**What failed.** Turns without a queue. The devices ask in a fixed order, so eight of fourteen took turns and six never had one.

**Cost.** While over four wait at one address, each is out of touch for part of the time. The queue has 64 places, which a flood from that same address can fill.
