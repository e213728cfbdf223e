# With a cable beside Wi-Fi, the open host lost every neighbour

**Found by** a model tester of home networks.

**How it showed.** The router forwarded the port to the laptop's Wi-Fi address. Once a cable was plugged in, the node answered from the cable's address, the router gave those answers another public port, and every other NAT dropped them.

**Cause.** The socket left the choice of source to the kernel, which goes by the default route.

**Fix.** On Linux the socket notes the address at which each peer's last packet arrived, and for 30 s sends to that peer from there. If that address is gone, or is not on the default route's network, the kernel chooses. Setting the interface too was a [mistake](bug-second-interface.md).

**Test.** `TestAnAnswerLeavesFromTheAddressThatWasAsked`.

**Cost.** One look-up for each read and write. macOS and Windows are not covered: there, `listen` must name the forwarded address.
