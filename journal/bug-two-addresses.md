Packages: mesh. Release: 0.4. Status: current.

# With a cable beside Wi-Fi, the open host lost every neighbour

**Fixed on Linux. Tried for macOS and Windows,** where the fix is built but has never run.

**Found by** a model tester of home networks.

**How it showed.** The router forwarded the port to the laptop's Wi-Fi address. Once a cable was plugged in, the node answered from the cable's address, the router gave those answers another public port, and every other NAT dropped them.

**Cause.** The socket left the choice of source to the kernel, which goes by the default route.

**Fix.** On Linux the socket notes the address at which each peer's last packet arrived, and for 30 s sends to that peer from there. If that address is gone, or is not on the default route's network, the kernel chooses. Setting the interface too was a [mistake](bug-second-interface.md).

**Test.** `TestAnAnswerLeavesFromTheAddressThatWasAsked`.

**Cost.** One look-up for each read and write.

**macOS and Windows** do the same for IPv4, but only for an address that is not the default route's own, so a laptop with one address sends as it always did. This is **not shown to work** on either.
The code for macOS, built for Linux, answered from the address that was asked. Under Wine the code for Windows read that address rightly, and its answers were sent without an error, but from the default address.
Wine cannot show more: its `WSASendMsg`, in the four versions of its source that were read, drops the control message. The demo still passes there.
`TestALaptopWithTwoAddressesAnswersFromTheSecond` runs on any system that has two addresses on one network. In a Linux namespace it passes, and fails without the fix.
It is not marked as expected to fail, since no system at hand fails it.
