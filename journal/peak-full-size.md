Packages: lab. Release: 0.1. Status: current.

# The full size, step by step

What the runs of 1,000 processes showed, in order. The `peak-*` entries have each layer's own steps, measured at smaller scales.

| Commit | Run | On time | What it showed | What followed |
|---|---|---|---|---|
| `109aafb` | scale 0.1, lids | 42% | Collapse. Index and control traffic were 1,880 MB beside 1,360 MB of live bytes. Hops, calls, hedges and seat changes each retried on their own, and their retries multiplied. The machine was also out of CPU. | A retry budget in every layer, and "late but heard from" no longer means dead. |
| `c04e5f1` | 1,500/s, lids | 99.64% | 54% of the misses had every copy asleep. Most of the rest were ranges of the few large objects. | Caches prefer blocks whose holders sleep. |
| `77634dc` | 3,000/s | 98.15% | Popular clips have three uplinks each, and their queues made small reads from those homes late too. | Large blocks are cached when their holders are pressed. Siblings announce their bursts. |
| `57106cd` | 3,000/s | 99.37% | The film fell to 0% on time: a gateway with reads on order was exempt from shedding, so its queue had no bound. | The exemption went. Relays are chosen by load. |
| `31d791f` | 1,500/s, lids | 99.92% | 326 of 424 misses have every copy asleep. | Left: only more copies or more cache would help. |
| `8fa847f` | 3,000/s | 99.77% | The film is the weakest stream, at 55%. | Left: spreading it over volumes makes large objects unreadable more often at night. |
| `206bb5c` | 3,000/s, three seeds | 99.69–99.91% | The film is at 93% or more. What is left is first bytes that are late, and reads that were shed. | Gateways [fetch ahead of a player](transport-large-transfers.md), so the film did not have to be spread. |
| `206bb5c` | 1,500/s, lids, three seeds | 99.81–99.91% | 62 to 93% of the misses have every copy asleep. Late first bytes are 31 to 110 of 540,000. | Left. The score is now set by which lids close, and no longer by the lines. |
| `206bb5c` | 4,000 gateways, invalid | 99.85% | Hosts reached 70 MB, and 63 MB in one ordinary run. | Blocks were [held twice](mesh-many-gateways.md) while passed on, and idle gateways waited for whole hearings. |
| `f460eb4` | 1,500/s, lids, three seeds | 99.84–99.91% | 65 to 90% of the misses have every copy asleep. No host passed 50 MB. Seed 12 has 200 or more refusals for want of a quorum on every build, the baseline included. | Left. |
| `f460eb4` | 4,000 gateways | 99.87% | No refusal for want of a quorum, so the 876 of a shortened run at 2,500 did not return. The busiest host used 8.4% of a core, and the largest 61 MB. | Left: there is still no profile of that host. |

## Wrong guesses

- That 99.4-99.6% was a ceiling. It is, for a cache that does not know who sleeps. 1.6 GB of gateways' caches, filled first with the
  blocks that have one copy awake, cut those misses from 1,052 to 326.
- That greedy routing would carry the small calls. It carries 0.02% of them, and 0.35% with 4,000 gateways: holes and relays are cheaper.
  So the headline says little about the trees, and with punching off the same load fails.
- That the hard part would be the score. It was met by the first whole run. The faults that mattered came from the
  [witness](witness.md): a listing that stayed wrong after one failed round, which no run of `evening-peak` had shown. The object layer
  assumed that a failed round of changes could be repeated from the same cursor, and the index had moved that cursor in place.
  The contract did not say which, and the in-memory index of the object layer's tests happened to agree with the wrong one.
- That 1,069 refusals for want of a quorum, in a first short run of `206bb5c`, came from the [new checks on seat changes](index-collusion.md).
  At scale 0.3 with one seed, that commit had 190 such refusals and 0.1 had 195, and 18 of the 20 partitions in which a change failed were the same. A run
  shortened with `--duration` closes lids three or four times as fast, and three seats then go before one has moved.

## What failed

- 4,000 gateways on 11 machines of 8 cores (`0b71e96`) ran out of CPU in the warm-up and never recovered. On 27 they scored 99.89%.
- Filling one bucket with a million objects (`a3eecfe`) stalled all its writes for 45 s at 839,000, during a seat change. With large gaps
  copied before the seal (`41f5ecb`), no ten seconds passed without progress.
- Refusals outlasted a partition when the machines were short of CPU. [The first attempt](peak-index.md) failed, and [the second](peak-recovery.md) found the cause.
