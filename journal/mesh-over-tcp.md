Packages: mesh. Release: 0.7. Status: current.

# Networks that block UDP

**The problem.** In an office or a hotel that drops UDP, a member's device reached nothing.

| Option | Verdict |
|---|---|
| A proxy: one laptop sends and receives UDP for the device, as TURN does | The device would keep its direct paths. But the laptop would send packets to any address for it, and so needs its own rules of admission and budgets. |
| A tunnel for calls, above the mesh | A second way to reach a peer, with its own relaying and its own faults |
| **A stream that stands for one endpoint, below the router** | Chosen. The router's sessions, budgets for strangers, doors and relays all apply unchanged, and no packet has a new format. |

The router is told one thing: that it is *streamed*. It then passes for a node behind a symmetric NAT, punches and sprays nothing, and passes over open ports that have refused TCP. Without that, a peer could have sprayed an office's firewall with 3,072 packets for a hole that cannot open.

Streams are not TLS, so a firewall that inspects port 443 stops them, as does one that demands a proxy. A true TLS handshake would pass the first kind, unless it also checks certificates.

**What it costs.**

- All of such a member's bytes cross the uplink of a laptop with an open port, and a lost packet holds up those behind it. Neither was measured.
- Any node with no neighbour dials its contacts by TCP, on two ports, from every 10 s to once a minute. It cannot tell a blocked network from one on which all sleep.
- A laptop asks its router for a second mapping, and spends up to a megabyte on each of 128 streams.
- A node with no stream pays one atomic read for each packet.

A second party stored and fetched 20 MB on real processes, with four laptops on one machine, and a fault during each upload. No answer was wrong. These are single runs, with the client's repeats:

| Fault | Seconds |
|---|---|
| None, by UDP or by TCP | 1.5, 1.2 |
| UDP is blocked | 11 |
| The firewall resets every stream | 15 |
| It drops every stream's packets, and says nothing | 30, which is a stream's idle time |
| The same office opens 150 streams of rubbish to each laptop | 3.6 |

`TestAMemberWithNoUDPStoresAndFetches` runs in the lab. `TestAnOfficeBlocksUDPAndThenAllowsIt` has the kernel's firewall let out only port 443, and then lift that.
