Packages: mesh. Release: 0.1. Status: current.

# A host that acknowledges packets and drops them

## The attacker

Three ways to build a hostile member were considered. Hooks in the router would put misbehaviour in the product. A proxy
around a real router cannot open its sessions. So `lab/hostile` is a peer of its own, made from the mesh's `session`,
`link`, `tree` and `wire` packages. It takes a host's key, forwards honestly for 25 s to gain a position, and then turns.
The same code runs in the simulator and, on a socket, in the lab, where the laptop whose key it uses is killed.

## The problem

At e037f82, with 600 hosts and seed 1, delivered over 60 s:

| The hostile root | Degree 16 | Degree 8 |
|---|---|---|
| drops | 100.000% | 99.992% |
| acknowledges and drops | 99.985% | 99.972% |
| flaps as well | 99.989% | 99.962% |
| lies, and links to the other roots | 99.980% | 99.934% |
| lies, and links to all 599 hosts | **71.4%**, outage p99 52 s | **21.4%**, outage p99 60 s |

The first four met the target of 99.5% with no new defence, and would have been reported as success. But nothing limits
how many links one host makes. As a child of all eight roots and a neighbour of everyone, it was everyone's best parent in
every tree, and all 599 took it as one. The defence of the time, a random first hop and a random approach after a missed
check, led straight back to it: every next hop was its neighbour too. Being a root mattered little. Degree was the weapon.

## Options

| Option | Verdict |
|---|---|
| Allow links only between pairs whose hash is small, which bounds anyone's degree verifiably | Not built. Behind NAT few pairs can link at all, and it would change the topology of every ordinary run. |
| Probation for new links | Not built. A patient attacker waits it out, and this one is patient. |
| Acknowledgements from each hop to the sender | Not built. It finds the culprit exactly, but multiplies the packets of every routed flow. |
| Spread parents, avoid the failed route, repeat, and unlink the first hop | Built, in 5d101ec. |

The four parts were built together and not measured apart. The reasons for each:

- **No node moves under a host that is on two of its paths already.** Otherwise no label names a way round. Nodes are never
  moved *off* a path for this, so it cannot oscillate.
- **The failed route travels in the packet**, as a chain of the label with the greatest penalty, so the format did not
  change. It is a cost and no ban, because a small mesh may have no other route.
- **Packets sent since the last answered check go again.** Detection takes up to 1.4 s, which is three probes of a flow's
  120, and the target allows 0.6. They draw on the existing budget for second copies.
- **Blame needs evidence that the route was at fault.** A missed check alone may be a closed lid or a full buffer. The answer
  says whether the copy that arrived first was the rerouted one. Only that counts against the first hop.

## Result

| Seed 1 | Degree 16, before | after | Degree 8, before | after |
|---|---|---|---|---|
| links to all | 71.4% | 99.949% | 21.4% | 99.977% |
| its links at the end | 599 | 105 | 599 | 72 |
| links to a quarter | | 99.970% | | 99.928% |
| `steady`, mean hops | 2.53 | 2.52 | 2.95 | 2.93 |
| unlinkings in `steady` and `blackout` | | 0 | | 0 |

Direct and relayed packets take none of this code. A small routed packet costs one more copy.

Blame is not exact. Against the attacker with a quarter of the hosts, there were 101 unlinkings at degree 16 and 174 at degree 8,
yet it ended with 148 and 145 links: it finds new hosts as fast as it loses old ones, and with 150 links it is often not the first hop.
That is why an unlinking is cheap and rare, and why nodes do not tell each other: gossiped blame would be a better weapon than the attack.

In `evening-peak` at scale 0.15 for 90 s, one run each, 99.08% was on time without these changes and 99.27% with them, and nobody
was unlinked. That difference is taken for noise. On real processes behind NAT the attack had done no harm even before them (100.00%
on time), since under 0.1% of calls cross the trees. The defence matters with punching off, and when holes and doors fail.

## The flood

Members' traffic needed no new defence against the flood. Three things were still wrong.

- Strangers had 3.5% of the line and a burst of 6 s, which measured 3.8% in the simulator. On real processes it measured 5.05% in a
  30 s flood and 4.65% in one of 80 s. Both are about a fifth above the arithmetic, which fits a budget taken from the pacer's
  estimate of the line and not its true rate. It is now 3% and 4 s.
- Reading the code with an attacker's eye showed that the table of waiting lookups refused new ones when full, so a member asking for
  4,096 absent nodes could stop every lookup through a neighbour. The oldest now goes. No attack run shows this; a unit test does.
- An honest stranger could hardly join. Only the first hop knew a stranger's address. Further on, strangers were counted by the link that
  they came in on, which the flood shared. The first guess was that publications were lost near the roots, so they and lookups got a
  16-bit hash of the address (3fb1f75). That was not enough; routed packets needed it too. Members' packets do not carry it.

| Seconds until the slowest of five strangers is in touch, by seed | Degree 16 | Degree 8 |
|---|---|---|
| counted by link | 10, 19, 9, 15, 11 | 23, never, 26, 20, 24 |
| lookups and publications by address (four seeds) | 18, 5, 7, 12 | 12, 10, never, never |
| routed packets too | 5, 9, 11, 11, 11 | 13, 12, 7, 7, 7 |

"Never" is 32 s. With NAT it is still not solved: on seed 1 the slowest stranger took 10 s before the last row's change, and never
after it. One seed cannot say whether that is the cause, and the cause has not been found.

## A collapse that was not the attack's

One run of `key-flood` on a single 8-core machine scored 52%. It was 69% busy before the attack and 98% busy at 50 s, with the attackers
running ahead of the nodes. Answers then all but stopped: links timed out, coordinates changed 10,000 times, and control bytes tripled.
Reads were still slow 50 s after the load had ended. Nothing was lost or wrong. A repeat peaked at 83% busy, and it and a run on three
machines were 100% on time. So the trigger appears to be the machine, but two faults are real and remain: nodes that are all starved of CPU
make more work for each other, and the lab called the run valid, because it limits only the mean of the CPU's load.

## Figures as the manual once gave them

Attacks describes the scenarios.

### On the virtual clock

`keyroute-lab mesh SCENARIO`: 600 hosts, and 2,000 pairs probed both ways for 60 s, on `dad982eb`. The results are the same on any machine.

| Scenario | Delivered | Target |
|---|---|---|
| `hostile-root` | 100% | 99.9% |
| `root-churn` | 100% | 99.9% |
| `hostile-member` | 99.94% | 99.5% |
| `key-flood --nat --punch`, seeds 1 to 3 | 100% | 99.9% |

In that flood, the slowest of five new members was in touch after 1.1 s. Five honest strangers should each be in touch within 10 s.
With seeds 2 and 3 the slowest took 9.6 and 8.5 s. **With seed 1 that is missed:** at least one was still not in touch when the run ended, over 30 s later. The cause is not known.
Strangers had at most 3.2% of a home's uplink, and no router's heap passed 3.8 MB.

### On real processes

`keyroute-lab run workloads/key-flood.json --scale 0.5`, once, on a Linux VM of 8 cores and 32 GB: 79 laptops and 53 gateways. It was recorded in `28c1aa03`, and has not been repeated on later code.

| Figure | Measured |
|---|---|
| Requests on time | 100%, with no violation |
| The attackers' keys that got a link | 709 |
| An honest stranger joined in | 5.1 s |
| Strangers' share of the worst home's uplink | 4.7% |
| The most that a laptop's process grew | 5.6 MB |

The journal has [earlier runs](mesh-earlier-figures.md) without a roster, and of a design with one tree.
