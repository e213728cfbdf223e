Packages: index. Release: 0.3. Status: replaced by [even epochs](even-epochs.md).

# Seven seats, bursts of lids, and empty partitions

**Problem.** When 15% of homes closed within 10 s, 0.6 to 2% of partitions lost three of their five seats before one could be replaced. With 70% asleep, 8 of 20 new buckets could not be made.

## Five or seven

`go test ./lab/indexsim -run TownBursts -town 8 -partitions 512 -v`, with `daySeats` edited for the other size (and, for five at 600 laptops, the floor of six removed). The 60 laptops are `-medium -town 12 -partitions 48`.

| Partitions stopped | Five | Seven |
|---|---|---|
| 600 laptops, 15% of homes in 10 s | 0.61% of 4,096 | **0.07%** |
| 60 laptops, the same | 0 of 576 | 0 |
| 60 laptops, 30% at once | 14.6% | 12.3% |
| 60 laptops, 70% in 60 s | 3.8% | 1.4% |

Seven were kept from 40 homes. They also make a [read faster](versions-ask-every-seat.md). Below that the gain is small, and each laptop already has up to hundreds of seats, so five stay. The price shows in
`dark-nights`, where a fifth of 55 laptops close in 3 s: it refused 324 of 14,667 requests. Arithmetic gives 5.8% of partitions there with five seats, and 3.3% with seven.

At full size a few partitions still lost their majority between noticing one sleeper and replacing it. So a change no longer waits to be sure of every other seat, and a night's epoch has thirteen (`3cd830c`).
The same haste in smaller cooperatives, with 70% closing in 45 s, took 60 laptops from 11.7% to 7.8% of 256 partitions, and left 30 laptops at 2.3%. It was left out, as it also drops seats that are only slow.

## Empty partitions

A small cooperative's partitions are nearly all empty, and their changes were slow on purpose. Yet a new bucket may fall in any of them.

| Rule | What it showed |
|---|---|
| Empty ones move three at a time | 40 real laptops on four cores, 70% closing in 90 s: 5 of 20 buckets could not be made. |
| Those with two seats asleep count as stocked | 2 of 20. But a hand-over then left two seats with records behind, as they queued among the empty ones. |
| They get a queue of their own | Kept. With the same laptops closing in 180 s, all 20 were made. It was not run again at 90 s. |
| From 40 homes all count as stocked | Wrong: 42 laptops have 170 seats each. Growing past 40 homes on four cores failed 3,123 requests. Now it takes 256 laptops. |
| Changes that could wait take a third of each host's time | Not enough: fifty hosts still fill four cores. |
| They are bounded at 16 a second over the whole cooperative | Kept. The same growth failed none of 23,870 requests. |
| A night's epoch that has lost one of 13 may wait too | Dropped: 11% fewer changes, but 31% more probes. |

The simulator was no judge of the first two, as it has no processor time: at 180 s both gave 0 or 1 of 2,048.

A night is about ten epochs for each partition. That is little for a real laptop, but 42 of them on four cores, with the night squeezed into 66 s, took 145 s to serve again.

## Hearings

A profile of `morning.json` gave 14% of a laptop's time to hearings inside seat changes. A change of seven seats stopped at four votes, and six are needed for a newcomer to believe it
unasked. It now waits up to 60 ms for the rest. The hearing itself listed its chains anew for every chain, after every call.
