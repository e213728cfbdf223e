# The witness meets bucket races, sick disks, nights and upgrades

## Problem

[The witness](witness.md) passed a12b2de, where an acknowledged PUT could be lost with no fault at all. It had never raced bucket operations, harmed a
disk or played a night. So the promises were listed afresh from the design and the manual, and then what the check did not combine.

| Not combined | Now in |
|---|---|
| Creating and deleting buckets with writes | `buckets` |
| Those races with partitions, old disks, sick disks, nights or power cuts | `flaky-disk`, `tangle`, `bad-night`, `long-night`, `watch` |
| Listings from snapshots, and bytes fetched before the seats answer, with any fault | `album`, and the four scenes above |
| A disk that hangs, dies, turns read-only or rots; whether `status` says so | five scenes of disks, and `flaky-disk` |
| Seats handed over by a polite stop, in a storm | `tangle` |
| A night through to morning | `night` |
| Parking. `small.json` has eight homes, and so never parks. | `town.json` and `long-night` |
| Spare copies as the only copies awake, and then outdated | `spares` |
| Key eras, and sharing with everyone | `access` |
| An upgrade from each release, in any order | `upgrade` |
| Grants and keys that an earlier release made, and the new one changes | `access --from` |

Still not combined: a rescue, a full quota, a clock that stops, lying seats, and a laptop that retires. Go tests and drills alone hold those.

## What it found

| Scene | On | Failure | Fixed by |
|---|---|---|---|
| `buckets` and `flaky-disk`, one run each | c79fceb | DeleteBucket said `BucketNotEmpty` on account of a PUT that never took effect, while a rival deletion won. Nothing was lost. A review had just found the same. | af632c7 |
| `stalled-disk`, in two runs at least | c79fceb, 1017a20 | `status` did not name the host, whose answer waited for the stalled store of spare copies. | 68e57df, 387310a |
| `growth`, both seeds | c79fceb | 3,123 and 2,500 requests failed between 27 and 50 homes, as the seats of all 1,024 partitions moved at once. | edddcbc, 8257dc9 |
| `night` and `bad-night` on `town.json` | 91dcd34, c79fceb | With 42 hosts on four cores, seat changes kept every core busy for minutes after the morning, with no load. Seats took up to 68 s and service 149 s. | The same; see below |
| `growth`, once to 50 homes and in 2 of 11 runs to 11 | 8257dc9, abdc3c3 | Every keeper ran `settle`, and a settlement that rode on later votes won the tie and undid theirs. A newcomer could not vote. | 2fd9260; 12 runs of 12 then passed that step |
| `growth` to 11 homes, looped by the roster's author | 2fd9260 | Gossip took a peer at one of its own past digests to be behind, for ever. | 0bd5183 |

## Where the check was wrong

A reviewer who wrote neither the check nor the change read each.

| Failure | Cause | Change |
|---|---|---|
| `status` named no sick disk | The check read the wrong JSON field. | f954e19. The same condition. |
| 28 forbidden DELETEs got 204, in `access --from` 0.1 | All went through gateways still on 0.1, which lets a reader delete an absent key. | 1017a20 pardons that reply from an old gateway. If it deletes anything, that is still a lost write. |
| No partition was seen parked | A lid closed every 2 to 5 s. The manual promises no parking when seats go that fast. With the last lids 19 s apart, 8 of 9 parked. | 1017a20 moved the demand to a new scene, `long-night`, and left the fast nights as they were. |
| Up to 27 blocks got no third copy, with short timers | Those that were looked up were garbage, which is rightly not repaired, or a catalogue. | fb4a76d demands no copy of garbage. It now demands three other homes for every live block of the victim, and every block written meanwhile. |

My first guess at the last was that repair had failed, as a full-size run had just lost third copies. Making the finding name the block's key settled it.

Two runs on four cores starve each other. One such run of `access` refused about half its requests for two minutes, and broke no promise.
