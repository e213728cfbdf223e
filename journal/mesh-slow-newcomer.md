Packages: mesh. Release: 0.7. Status: current.

# A new device that reaches a laptop only after 30 s

**The lead.** With 0.6, two of 30 newly recovered devices behind one NAT could not ping a laptop 30 s after their start. One still knew no laptop's name.

A second party tried it in network namespaces: four laptops at one address, a Linux router that masquerades, and devices that recover, run, ping a laptop and are ended, three at a time or in turn. The cores were busy.

| Devices | Over 25 s, with 0.7 | With 0.6 |
|---|---|---|
| With a laptop's ticket | 0 of 30 | 0 of 30 |
| With the ticket of a member's device | 2 of 30, and at least 3 more in a longer run | 0 of 30 |
| The same, with the router's hardware address fixed | 0 of 60. The slowest took 12 s. | |

**What is known.** Each that was followed to its end got through by itself within 34 s, and those that were watched knew the laptop's name. That laptop was not among their contacts, and they had two or three fewer neighbours than usual.
In two milder cases a trace showed that the first attempt at a link to it got no session. A peer whose link has failed is left alone for 30 s, by `linkBackoff`.

**The likely cause, not proved.** A Linux bridge takes the lowest address of its ports, so this router changed its own whenever a device came or went. That is an outage of some seconds, at the moment of the first links.
A wrong guess was that strangers at one address had used up their slots: a recovered device is no stranger, and no trace had a refusal.

Nothing was changed. The wait is what keeps thousands of devices from asking without pause at night, and the device that knew no name was not seen again.
