Packages: mesh. Release: 0.2. Status: current.

# Port mapping against a real router, and IPv6 in the lab

## The problem

Port mapping had met only mocks written beside it, and had no PCP. Against miniupnpd 2.3.1, version 0.1 did this:

| The router speaks | Result |
|---|---|
| NAT-PMP | Mapped, and still mapped after the node had stopped. |
| UPnP | "no router answers" |
| PCP | Nothing. |

UPnP had never worked on such a router. The code asked for version 1 of the connection service, trusting that a router of version 2 answers
for it. Its description lists only version 2, so the library finds no service. The mock listed version 1.
Now the search is for the device, and any of its three kinds of connection will do.

## Which library

Two `go-nat` modules could not be had. `tailscale.com/net/portmapper` v1.102.5 speaks all three protocols, so it was linked in and tried on miniupnpd.

| | goupnp and go-nat-pmp | tailscale.com |
|---|---|---|
| Stripped binary | 19.6 MB | 21.9 MB |
| Resident, a lone host after 3 s, mapping off (three runs) | 25,724-25,932 kB | 27,620-28,016 kB |
| Modules added | | 11, and Go 1.26.6 |
| Maps by PCP, NAT-PMP, UPnP | no, yes, yes once fixed | yes, yes, yes |
| Removes a PCP mapping | | no: "Unauthorized to remove PCP mapping" |

Its size would have been bearable. What decided it: it draws a new PCP nonce for each request, and a router lets only the first nonce change a mapping.
From its source, it also holds leases of two hours, renews after one, and has no way to notice a UPnP router's restart sooner.

So the two small libraries stay, and **PCP is written here**, in about 100 lines: one request of 60 bytes, as a struct. That departs from "by a library".
The nonce is derived from the device's key, so a node that has crashed still owns its mapping. The trial of tailscale.com was a few lines, and was not kept.

## Renewal

A router that restarts forgets its mappings, and a laptop that sleeps outlasts its lease. Listening for restart announcements would take two more
multicast sockets, and still miss the sleep. Asking again every 30 s covers both for one or two exchanges on the LAN.

The first test failed on removal, for PCP and UPnP. A sibling held port 7475, so the node had 7476. After a router's restart and then a crash, it asked
for 7475, got it, and left 7476 open. The outside port is now kept in `peers.json`, which also keeps the address that peers remember.

miniupnpd refuses to map from any reserved address, the lab's 198.18.0.0/15 included. Its test uses 198.20.0.0/24, on a cable between two namespaces.

## IPv6

The emulator's routers know an IPv6 address by a 32-bit alias, so queues, lines and the exchange between machines did not change.

The plan was to teach the punching code IPv6, since the manual said that nothing punched it. The first run showed that this was not needed: a node with
no direct path probes its peer's IPv6 address once a second, the peer does the same as it answers, and that is a punch. With 87% symmetric NATs:

| Homes | Bytes relayed in 30 s | On time |
|---|---|---|
| Neither | 179.5 MB | 35% |
| All with IPv6 | under 0.1 MB | 100% |
| All with NAT-PMP | 0 | 100% |

Other work on relays has since raised the first row to 69%. Two faults were found by reading, and would not show in that run:

- A laptop with privacy addresses has several, and named whichever came first. A firewall lets answers in only to the one that a packet left from.
  That one is now second in the locator, which holds three.
- The line's limit is measured mostly over IPv4, and IPv6's header is 20 bytes longer. Packets to IPv6 addresses are now split that much sooner.
  This does nothing where the probe finds no limit, as on a line of 1,480 bytes. A run on such lines lost no packet to its size all the same.
