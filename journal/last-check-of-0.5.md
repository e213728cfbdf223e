Packages: check. Release: 0.5. Status: replaced by [the check of 0.7](outside-check-of-0.7.md).

# The last outside check of 0.5

**The problem.** [The last check](outside-check-of-shared-rounds.md) ran on crowded cores, and knew no versions, locks, spread objects, lending or upgrades by vote.
[The checker](../check/README.md) now has scenes for those. A model that had written none of the product wrote and ran them.

**The result.** No run showed a lost write or a wrong answer. Two faults of service were found, and one was fixed.
The machine was free for only part of the time, so some scenes ran with a lighter load, and some did not run.

## What the product got wrong

| Run | What happened | Now |
|---|---|---|
| `overload` (31) | A conditional PUT of 20 kB waited 83 s behind large blocks, until the load ended. Half of that size took 0.2 s. | A small PUT that found its room full had queued behind all large blocks. With that fixed, the same seed held, once. |
| `voted` (42) | With no fault, 22 writes got 503 because others of the same key overtook them. Twelve came before any laptop restarted, and no request failed for another cause until the storm. | It is a limit, `overtaken-write`. The checks that forbid any refusal still fail on it, and name it apart. |

## What the checker got wrong

| Run | What happened | Now |
|---|---|---|
| `versions`, `voted` (31) | The new model let a guest end a legal hold, and so called a right 403 wrong. | It demands that 403. Both records hold when judged again. |
| `voted` (31) | The later release was built with a commit in its version, and every laptop rightly refused it. | It is built without. |
| `successor` (32), first | The restore set apart a former guest's versions in two buckets, and waited for `--with-doubted`, as the manual says. | The scene follows that advice, and counts it. So it does not show that only the right versions are set apart. |
| `successor` (32), second | "10 of 5 seats serve": a partition and its successor had reached the same epoch, and were taken for one. | Each is judged by itself. Only one whose seats were destroyed need not serve. |
| `roster` (41) | A revoked device's 403 was called wrong. The client that repeats conditional writes did not know of the revocation. | It shares that with its gateway's other client. |

A second model read the first and third changes, and found neither less strict. Nobody has read the last two.

The last patch of the old checker was read too, and loosens nothing. It left the scenes of sick disks without a journal, so `hung-journals` has one.
Four scenes that typed the rescue commands of 0.4 were removed. `successor`, `keepers-word` and `last-laptop` stand in for them.

## What is open

- `versions` (41) was aborted: the fullest partition did not pass 35 generations of 4 s within 198 s. Its record up to then held, but nothing was read back. The cause is not known.

## Every run

`85610062` has the final product, that of `7b82bcaf`. "Load" is the machine's load average on 32 cores, at a run's start and end. "Busy" is of the cores that the run could use:
four for those above the second `successor`, and then all. `-generation -1` means generations of a day, with which nothing is collected. `-pauses 4` makes clients pause four times as long.

| Commit | Scene (seed) | Flags | Load | Busy | Requests | Result |
|---|---|---|---|---|---|---|
| `f37ae872` | `overload` (31) |  | 40, 42 | 75% | 7,019 | **Failed**: P23 a reply is true in itself |
| `f37ae872` | `swaps` (31) | `-seconds 90` | 40, 47 | 85% | 9,496 | held |
| `f37ae872` | `copies` (31) | `-seconds 50 -generation -1` | 74, 116 | 100% | 3,203 | held |
| `f37ae872` | `lending` (31) | `-seconds 50 -generation -1` | 74, 99 | 99% | 6,704 | held |
| `f37ae872` | `versions` (31) | `-seconds 50 -generation -1` | 74, 123 | 100% | 4,606 | **Failed**: P70 a lock holds, and only a lock refuses |
| `d010d085` | `last-laptop` (31) |  | 108, 92 | 92% | 2,284 | held |
| `d010d085` | `voted` (31) | `-seconds 50` | 108, 241 | 59% | 80,718 | **Failed**: P70 a lock holds, and only a lock refuses; P72 every laptop that consents is upgraded |
| `d010d085` | `limits` (1) |  | 188, 162 | 100% | 280 | held |
| `d010d085` | `versions` (31) | `-seconds 100 -lag` | 188, 47 | 50% | 7,764 | held |
| `d010d085` | `successor` (32) | `-versions -generation -1` | 188, 41 | 72% | 6,702 | **Aborted**: `not within 120 s: g0: keyroute ["rescue" "restore" "--yes"]` |
| `d010d085` | `voted` (31) | `-seconds 50` | 30, 25 | 86% | 26,641 | held |
| `d010d085` | `last-laptop` (32) | `-keep` | 30, 14 | 64% | 5,126 | held |
| `85610062` | `overload` (31) |  | 249, 322 | 96% | 7,341 | held |
| `85610062` | `voted` (42) |  | 245, 306 | 92% | 28,875 | **Failed**: P72 a cooperative upgrades itself while it serves |
| `85610062` | `successor` (32) | `-versions -generation -1` | 27, 94 | 73% | 39,990 | **Failed**: P35 seats agree within 60 s |
| `85610062` | `storm` (41) |  | 27, 29 | 63% | 24,312 | held |
| `85610062` | `old-disks` (41) |  | 28, 56 | 64% | 40,421 | held |
| `85610062` | `power-cuts` (41) |  | 27, 94 | 78% | 61,512 | held |
| `85610062` | `versions` (41) |  | 25, 33 | 62% | 19,872 | **Aborted**: `not within 80 s: 35 generations pass` |
| `85610062` | `storm` (21) | `-lag -wide -generation 6 -crowd 24 -thin 40 -seconds 90` | 25, 37 | 63% | 35,758 | held |
| `85610062` | `power-cuts` (42) | `-versions -crowd 24 -seconds 100` | 27, 39 | 67% | 69,067 | held |
| `85610062` | `old-disks` (42) | `-versions -reboots -generation 5` | 27, 52 | 61% | 39,139 | held |
| `85610062` | `upgrade` (41) | `-generation 5` | 28, 36 | 59% | 19,933 | held |
| `85610062` | `copies` (41) | `-seconds 100` | 28, 29 | 58% | 8,650 | held |
| `85610062` | `voted` (41) | `-seconds 90` | 27, 54 | 58% | 30,643 | held |
| `85610062` | `undo` (41) |  | 26, 24 | 58% | 15,485 | held |
| `85610062` | `storm` (43) | `-versions -founders 11 -generation -1 -seconds 100` | 26, 55 | 73% | 19,924 | held |
| `85610062` | `power-cuts` (43) | `-large -lag -seconds 100` | 25, 36 | 64% | 27,385 | held |
| `85610062` | `old-disks` (43) | `-founders 10 -generation -1` | 27, 18 | 53% | 31,015 | held |
| `85610062` | `roster` (41) | `-pauses 4 -generation -1` | 4, 38 | 55% | 9,086 | **Failed**: P46 an allowed request gets no 403 |
| `85610062` | `quota` (41) | `-pauses 4 -generation 5` | 4 |  |  | **Not finished**, and not judged |
| `85610062` | `habits` (41) | `-pauses 4 -generation -1` | 4 |  |  | **Not finished**, and not judged |
| `85610062` | `months` (41) | `-pauses 4` | 6 |  |  | **Not finished**, and not judged |
| `85610062` | `parity` (41) | `-pauses 4 -seconds 60` | 8 |  |  | **Not finished**, and not judged |
| `85610062` | `retire` (41) | `-pauses 4 -seconds 60 -generation -1` | 11 |  |  | **Not finished**, and not judged |
| `85610062` | `dark-homes` (41) | `-pauses 4 -seconds 60 -generation -1` | 12 |  |  | **Not finished**, and not judged |
| `85610062` | `spread` (41) | `-pauses 4 -seconds 60 -generation -1` | 12, 36 | 57% | 3,141 | held |
| `85610062` | `asleep` (41) | `-pauses 4 -seconds 60 -generation -1` | 23 |  |  | **Not finished**, and not judged |
| `85610062` | `lending` (41) | `-pauses 4 -seconds 60 -generation -1` | 28 |  |  | **Not finished**, and not judged |
| `85610062` | `successor` (32) | `-versions -generation -1` | 28 |  |  | **Not finished**, and not judged |
| `85610062` | `swaps` (41) | `-pauses 4 -seconds 60 -generation -1` | 28 |  |  | **Not finished**, and not judged |
| `85610062` | `versions` (41) |  | 28 |  |  | **Not finished**, and not judged |
| `85610062` | `roster` (41) | `-pauses 4 -generation -1` | 37 |  |  | **Not finished**, and not judged |

## Not checked

- These scenes did not run on the final product: `limits`, `last-laptop`, `hung-journals`, `calm`, `log-names`, `races`, `half-written`, `impatient`, `grants`, `straddle`, `months-small`, `old-backup`, `amnesia`, `night-loss`, `hung-disk`, `dead-disk`, `full-disk`, `rotten-disk`, `turnover`, `full`, `night`, `growth`, `wide-storm`, `wide-months`, `wide-three`, `patchwork`, `patchwork-three`, `evenings`, `parked`, `night-owls`, `hung-storm`, `lost-restart`, `no-snapshots`, `churn`, `ages`, `huge`, `town`, `duels`, `stalls`, `crowds`, `images`, `keepers-word`.
- [Promises](../docs/promises.md) with no scene: attacks on the mesh, NAT, lying seats, colluding members, forged objects, a thief's altered program, the pace of repair, and bad releases.
- Suspended versioning, default retention, lifecycle rules, undo of versions, `rescue lacking`, a restore that lacks writes, and a rise of the level.
