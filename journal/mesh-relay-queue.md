Packages: mesh. Release: 0.3. Status: current.

# A relay paces what it passes on, and then needs few sprayed holes

## The problem

Three aims pulled against each other: take relays off the hosts' lines, hold at most 256 ports in a home, and leave `hard-nats` no worse. A hole cost 256 ports, and homes held up to 7,400.

## The runs

`hard-nats --scale 0.3 --duration 70s --no-audit`, one run each on four cores. Other layers changed between rows, the reader above all.

| Build | On time | Most ports | Packets lost in modems' buffers | Dropped by relays |
|---|---|---|---|---|
| a12b2de | 99.75% | 2,598 | 22,290 | 322 |
| Members' doors before any host's line (4d49fa6) | 98.75% | 2,596 | not read | 10,783 |
| The same with no spraying | 98.32% | 297 | 36,840 | 18,179 |
| 64 sockets, within 256 ports | 95.68% | 343 | 27,860 | 56,820 |
| And half the preference for members' doors | 98.89% | 332 | 19,490 | 6,507 |
| That preference with full spraying | 96.81% | 3,632 | 26,240 | 18,305 |
| Within 256 ports, and a relay's queue counts as its load | 98.96% | 388 | 42,790 | 1 |
| That load, full spraying, and the old order of relays | 99.96% | 2,336 | 7,987 | 0 |
| Within 256 ports, members' doors first, and relays pace (0aa15e9, kept) | 99.80% | 356 | 2,490 | 1,855 |

The rows between the named commits were uncommitted settings of the same code.

## What it was

I first blamed the lack of holes, but full spraying did no better. The misses were bursts at a few doors. Each sender starts at its own line's rate, and a striped read has three at once. The door passed all
of it to its modem, where small calls waited and were lost. It also called itself idle, since its load was a share of a rate that only its own uploads measured.

Now bulk data waits in the relay, which sends it like its own: paced, with pings, and announced to its home. Small calls overtake it, and the queue is the load that it states.

The old order with full spraying is the best row, by about one run's noise. It lost because a home's ports are not ours to use up, and because its hatches are hosts.

## Ports

A symmetric node counts its peers and recent attempts against its part of 256. It learns how long its NAT keeps a port from peers that see a new one. The target is still missed where
a home of five laptops holds about 300 for its peers alone. Relaying those would need more doors than there are. Fewer than 64 sockets would need over 2,000 entries in the other end's router for each hole.

## A relay that believed in a fast line

At `--scale 0.5`, seed 1 still lost 91,000 packets in modems and was 91.3% on time. A temporary log of each door's pacer showed estimates of 213 to 340 Mbit/s, left from the unshaped preload, one of them for over 20 s.
Only the receipts of a device's own transfers lowered an estimate, and a door has few. So it paced nothing and stated a tenth of its load. A laptop that comes home from an office would do the same.
Now a standing queue behind traffic that is under its allowance lowers the estimate too (6fcece7).
At `--scale 0.35`, seed 2, one run each, packets lost in modems went from 13,171 to 549, and requests on time from 98.06% to 98.82%.

A path's delay also allowed for only half of a full relay's queue, so readers kept choosing sources behind it, and then hedged. It now allows for all of it (a833523).

| `hard-nats --scale 0.5 --duration 40s`, on 8 idle cores | Seeds 1, 2, 3 |
|---|---|
| a12b2de | 89.6, 95.3, 88.8% |
| 358a385, before the ports were counted | 95.1, 98.3, 96.3% |
| 906ceda, with them | 91.3, 98.6, 98.9% |
| d4b14ed, with the relay's estimate | 95.8, 99.7, 93.9% |
| a208214, with the whole delay | 98.4, 98.5, 95.1% |

The few doors are at their capacity here, so a run tips over or does not, and only the gain over a12b2de is beyond that noise.

## What relays cost at full size

`evening-peak` at f63a64e sent 1.49 uplink bytes for each object byte, against a target of 1.32. Live data was 1.23, of which relays passed on 0.16. Copies were 0.13, the index 0.06, control 0.03 and repair 0.03.
The target needs nearly all relaying to go, and the limit on ports left only 41 sprayed holes in that run. At four times the rate (d4b14ed), relays dropped 1.3 million packets, and the worst gateway was a symmetric one.
