Packages: check. Release: 0.3. Status: replaced by [the one checker](one-checker.md).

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
| `growth`, both seeds | c79fceb | 3,123 and 2,500 requests failed between 27 and 50 homes, as the seats of all 1,024 partitions moved at once. | Lessened by edddcbc and 8257dc9, **not fixed** |
| `night` and `bad-night` on `town.json` | 91dcd34, c79fceb | With 42 hosts on four cores, seat changes kept every core busy for minutes after the morning, with no load. Seats took up to 68 s and service 149 s. | The same two commits. It passes on eight cores, and missed at full size. |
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
| At full size, `status` did not answer in 20 s | It was sampling one member's 490 buckets, for which it allows 40 s. | 58be45c asks for the laptops alone, with the same limit. |

The missing third copies could have been real, as a full-size run had just lost some. Making the finding name the block's key settled it.

Two runs on four cores starve each other. One such run of `access` refused about half its requests for two minutes, and broke no promise.

## The check on b456417

All 14 parts ran with seeds 100 and 101, and the scenes at full size in two runs. [The figures](witness-figures.md) have the full-size runs. No write was lost, and no answer was wrong.
**The check did not pass:**

- **`growth` failed three runs of five**, with 540, 1,114 and 6,536 refusals. Two runs on e703790 passed, one of them on eight cores, and so did one of 0.2.
  A seed does not fix the timing, so those passes cancel nothing. [Two pacings did not help](index-nights.md).
- **After `night` at full size, 99 findings were about seats that had not agreed in 60 s.** Those shown were partitions in mid-change, at epochs 19 to 46. None had parked, as 540 lids closed in 88 s.
  Everything read back after 141 s, with every block in three homes.
- **`long-night` on 17 homes saw no partition parked with seed 101.** Seed 100 saw 6 of 9, and seed 202 saw 5. The cause is unknown; that night had seven network partitions.
- Three findings about `status` at full size were the check's error, above.

The full-size runs had ten machines of eight cores, where the round before had twelve. Plain `evening-peak` keeps 88 cores 67% busy, so they may have been starved; the witness records no load.
Faults cost far more requests than in that round, when `storm` answered 99.1%, `old-disk` 92.2% and `power-cut` 84.9%. The shares include requests that had to fail.

| Scene, at full size | Answered | Seats agreed by | Service back by |
|---|---|---|---|
| `upgrade` | 65.0% | 23.6 s | 24.9 s |
| `bedtime` | 99.2% | 12.9 s | 13.8 s |
| `buckets` | 99.1% | 9.1 s | 10.1 s |
| `album` | 50.0% | 36.4 s | 37.8 s |
| `stalled-disk` | 100.0% | 0.6 s | 1.6 s |
| `dead-disk` | 100.0% | 0.1 s | 0.8 s |
| `spares` | 100.0% | 9.4 s | 10.1 s |
| `tangle` | 28.4% | 27.9 s | 30.6 s |
| `power-cut` | 31.1% | 37.9 s | 39.2 s |
| `bad-night` | 23.7% | 29.2 s | 31.0 s |
| `dark-home` | 96.9% | 23.5 s | 24.8 s |
| `storm` | 78.2% | 49.1 s | 50.9 s |
| `empty-disk` | 67.7% | 47.3 s | 56.3 s |
| `old-disk` | 67.0% | 53.9 s | 57.3 s |
| `full-disk` | 95.0% | 27.2 s | 29.0 s |
| `sick-disk` | 99.7% | 9.2 s | 9.9 s |
| `read-only-disk` | 100.0% | 0.1 s | 0.9 s |
| `garbled-disk` | 100.0% | 6.3 s | 7.1 s |
| `flaky-disk` | 57.6% | 21.2 s | 22.4 s |
| `attack` | 95.9% | 16.3 s | 17.6 s |
| `one-home` | 46.0% | 27.6 s | 28.9 s |
| `copies-asleep` | 99.8% | 12.2 s | 13.0 s |
| `night` | 44.4% | 68.3 s | 125.5 s |

## The repeat on 4481bca

The same 28 runs of `check.sh` were repeated on the last product code, and 26 passed. So did `watch`, through eight power losses. No write was lost, and no answer was wrong.

| Failure | What is known |
|---|---|
| `growth`, seed 101: 2,095 refusals | As before. |
| `long-night` on 17 homes, seed 101: nothing parked | It recurs with this seed, so it should be easy to reproduce. The cause is unknown. |
| At full size, `status` answered without naming the dead disk, or the read-only one. It named the stalled one. | This is the system, which the check's own error had hidden. The cause is unknown, and it is not fixed. With 12 laptops all three are named. |

The two full-size runs made 2,437,692 requests, and the judge found no wrong answer. Besides that finding, `night` missed again: seats agreed after 69 s, of 60.
Service was back in 98 s, within its limit this time. The figures' shares of requests answered in storms are still those of b456417.
