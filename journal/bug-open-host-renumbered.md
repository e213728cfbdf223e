# A new public address loses the one open host

**Fixed where the homes also have IPv6 addresses that stay. Impossible otherwise,** without a third party: no packet can cross.

**Found by** a model tester of the core.

**How it shows.** Of four homes, one forwards a port. Its router returns with another address. Two minutes later that host has no neighbour, and a member's device that then starts on a new address reaches nobody.
That happened even when every home also had IPv6 behind a firewall, and kept it.

**Cause.** The others know it only by its old address. It knows theirs, but their routers drop packets from an address that they have not sent to. And a lost neighbour was greeted only at the endpoint of its last link.

**Fix.** Each contact also has its node's IPv6 endpoint, which is saved and greeted with it. Both sides greet, so both firewalls open. Doors follow IPv4, so that endpoint is linked to only when it alone has answered for 10 s.
On real processes the host had all four neighbours when looked at a minute later, also if its node had restarted, and the device was served.

**Tests.** `TestARenumberedHostIsFoundByIPv6`, and `TestALinkReturnsToIPv4IfThatWorks`, which fails without the 10 s. `TestTheOnlyOpenHostReturnsFromANewAddress` has IPv4 alone, and is expected to fail.

**Cost.** A second small packet for each greeting of such a contact. Devices with IPv4 alone still do not learn the new address.

**Why the rest cannot be fixed.** Every other router admits only addresses that its home has sent to, so some node must send to the new address first. That address is known only inside the host's home, from which nothing gets in anywhere.
So it must be carried by something outside the mesh, or guessed.

| Way | Result |
|---|---|
| A person carries it | Works. The host printed `keyroute ticket --address`, and one other laptop ran `keyroute connect`. 45 s later all five nodes were linked to it, and the device was then served from a new address. |
| A name in `peers` carries it | Works. It is looked up every 10 s, and the host was back with all four neighbours when looked at a minute later. |
| A public service carries it | Not built. The cooperative is to depend on no operator. |
| The others guess it | Not built. Members' laptops would scan their provider's other customers whenever that host slept, and would find only an address near the old one. |
| The host sends an ICMP error that quotes a greeting | Not built. It takes root and forged packets. |
