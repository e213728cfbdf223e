Packages: mesh. Release: 0.3. Status: current.

# 256 ports for a symmetric home

## The problem

Spraying was held to 256 ports, yet the lab still counted 349 in `big-home` and 1,903 at full size. In the simulator, with 600 hosts and 400 gateways, a symmetric home held up to 961 after starting and 581
under load, with no spraying at all. Under load, three quarters went to members' devices that can be reached directly. Every small call that such a device made was answered from a new port.

## The options

| Option | Why, or why not |
|---|---|
| Count only spraying | It misses nearly all the ports. |
| Count every destination, and spare ports by what they are for (kept, 35b7822) | Small calls are most of the peers and few of the bytes, so they go first. |
| Also send a node's own calls over the trees once its ports are used | It would slow the members who live in such a home, and bulk data would still need its ports. Not built. |
| Have a door relay to any peer | A door would need a session with everyone, and each byte would cross two more uplinks. Not built. |

| In the simulator: 80 reachable devices pull from symmetric homes | Most ports | Answered directly | Mean round trips |
|---|---|---|---|
| No limit | 527 | 100% | 1.12 |
| Comfort up to 60% of a node's part, bulk data up to 85% (kept) | 226 | 33% | 1.79 |
| 55% and 75% | 199 | 24% | 1.88 |

## What failed

- Holding back links at the first threshold only put them off until the ports lapsed, and traffic at rest rose from 1,340 to 1,464 bytes a second. Now a symmetric node does not try hosts whose NAT is unknown, and links count as bulk.
  That still left 1,421, so keepalives between hosts went from 7 s to 8.
- Sparing only callers that came by a door left 298 ports, as first calls over the trees were still answered directly.
- After a change of address, peers reported new ports, which was taken for a NAT that forgets early (fixed in f63a64e).

## What is left

The target is missed. At 906ceda the lab counted 217 to 370 in the small workloads, 708 where the home of 13 laptops was symmetric, and 1,207 and 1,915 at full size. `evening-peak` went from 1,965 to 1,085 (7aeadd9, f63a64e). Joining alone takes each laptop about 22 ports, and
a host's own calls to other hosts are not limited. The report does not name the home, but 13 laptops that each call 150 reachable nodes would hold that many.

A port counts for three minutes until a pause shows less. In a small lab no peer pauses, so a lone device sprays three holes in three minutes where its NAT would allow six times as many.

`hard-nats --scale 0.3 --duration 70s`, seed 1, was 98.11% on time before and 98.57% after. Nearly all misses came in five seconds while addresses changed.
