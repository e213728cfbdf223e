Packages: mesh. Release: 0.4. Status: current.

# A laptop could not answer packets that arrived at an interface with no default route

**Found by** a model tester of the network's fixes. The fix of [two-addresses](bug-two-addresses.md) caused it, and no release had it.

**How it showed.** A laptop had a cable and Wi-Fi on one LAN, and a default route only by the cable. The router delivered to the Wi-Fi card, and the laptop was out of the cooperative.

**Cause.** Answers were tied to the interface of arrival as well as its address. With no route there, the kernel took the peer to be on that link.

**Fix.** Only the address is set, and only if it is on the default route's network, since a VPN or a phone would drop packets from it.

**Test.** `TestAnAnswerFollowsTheDefaultRoute`.

**Cost.** A look at the default route every 5 s.
