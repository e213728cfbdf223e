Packages: mesh. Release: 0.4. Status: open.

# A new public address loses the one open host

**Fixed where any address lasts. Impossible otherwise,** without a third party: no packet can cross.

**Found by** a model tester of the core.

**How it shows.** Of four homes, one forwards a port. Its router returns with another address. Two minutes later that host has no neighbour, and a member's device that then starts on a new address reaches nobody.
That happened even when every home also had IPv6 behind a firewall, and kept it.

**Cause.** The others know it only by its old address. It knows theirs, but their routers drop packets from an address that they have not sent to. And a lost neighbour was greeted only at the endpoint of its last link.

**Fix.** Each contact also has its node's IPv6 endpoint, which is saved and greeted with it. Both sides greet, so both firewalls open. Doors follow IPv4, so that endpoint is linked to only when it alone has answered for 10 s.
On real processes the host had all four neighbours when looked at a minute later, also if its node had restarted, and the device was served.

**Tests.** `TestARenumberedHostIsFoundByIPv6`, and `TestALinkReturnsToIPv4IfThatWorks`, which fails without the 10 s.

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

## When every home is renumbered

A model tester renumbered ten homes at once. `keyroute connect` joined only the two laptops that ran it. For homes of one laptop that is all that can be had: the other eight know no valid address, and nobody knows theirs.
But three things that could work did not.

| Gap | Fix | Test |
|---|---|---|
| A name helped only the devices whose owners had put it in `peers`. Thousands will not. | A host states a `lasting_address` in its locator. Every node keeps all of them, and looks up four when it is cut off, or else every ten minutes. `doctor` asks for one, and checks a laptop's own. | `TestADeviceLearnsALastingAddressAndReturnsByItAlone` |
| A contact made by a member's device joined nothing, as it carries no trees. Nor did a device's open port help, though its address had stayed. | The device introduces a neighbour that was lost to one of its hosts, and both greet. | `TestOneContactBetweenAnyTwoNodesJoinsTheirGroups`, `TestAnyOpenPortThatKeepsItsAddressBringsBackAllWhoKnowIt`, `TestAfterEveryAddressHasChangedOneTicketHealsAWholeHome` |
| Beside a single open host, a symmetric node never learned its kind of NAT, so it sought no doors and knew only that one address. | It seeks doors after 15 s all the same. | The second of those |

| Other option | Why not |
|---|---|
| The address in the roster | Every node would have it at once. But a host's terms are a positional, signed format that releases have stored, and the mesh works without a roster. |
| A host greets an introduced host only if they share no root | A device's copy of a neighbour's label is as old as that neighbour's endpoints, so it may name roots from before the split. Greeting at an unknown address needs no label. |
| Take an address that has stood for a month as fixed | Most dynamic ones stand for months, until just such an outage. |

The expected failure, `TestTheOnlyOpenHostReturnsFromANewAddress`, asked for the impossible case. It is gone, and the case is in the manual's limits.
