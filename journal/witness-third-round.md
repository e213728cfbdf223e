Packages: check. Release: 0.4. Status: replaced by [the one checker](one-checker.md).

# The witness fills quotas and disks, removes laptops, and measures its machines

## Problem

[The last check](witness-second-round.md) did not pass, and could not tell a starved machine from a fault. The promises were also listed afresh, and five had no check under load and faults.

| Promise | Now in | At a12b2de |
|---|---|---|
| A full quota has a way out | story `quota` | Fails: no lock, no relief, no use in `status` |
| Writes stop while there is room for repair | `brim` | Fails: full disks leave blocks at two copies before any loss. Its `device revoke` lacks `--yes`, so the second half shows nothing. |
| Removal keeps data | `expel` | not run |
| A retired laptop is safe to unplug | `retire` | not run |
| A rescue keeps what the remaining laptops have | `rescue` | not run |

They need members' commands and a roster of their own, so each is a story on loopback, like `access`. `rescue` loses one home of three, because the judge can then still demand every write.
Its first run passed a plan as an argument, which was too long. It also showed that a plan covers only 400 partitions, which the manual now says.

The scenes of sick disks got a control, `sound-disk`, and two forms with bucket operations. All these are new parts of `check.sh`, so parts 0 to 13 have the same load and limits as before.

Still not combined: a clock that stops, lying seats, a dropped newcomer's blocks, a guest's tombstones, and a rescue after the loss of a majority. Go tests alone hold those.

## Where the check was wrong

A reviewer who did not write the change read each.

| Failure | Cause | Change |
|---|---|---|
| At full size, `status` named no dead or read-only disk. The last journal blamed the system. | While the first machine asked, the victim's machine went on to refit and restart it. | 197bbde holds all machines until the answer has come. Every later full-size scene named its disk, though `status` also changed (b2c5090). |
| Part 3, seed 100, on d4ef32a ended with no verdict. | `bad-night` rolled back the laptop that `flaky-disk` had given a disk, and the lab could not remove the mount point. | 495cc82 empties the directory. The part then passed on the same product. |

Other tests that changed after a failure were read too.

| Test | Change | Verdict |
|---|---|---|
| `TestMostAttemptsHitAndCostLittle` | Six seeds are summed, the old one included | The same limits on six times the sample. One seed alone may now miss them. |
| `soak.json` | Edits draw from live keys | [Needed](soak-level-live-set.md) to judge levelling. Its figures do not compare with older ones. |
| `TestWritesDoNotWaitForALaggingSeatDuringAMove` | Drops catch-ups by their source, not their class | It drops all that it did. |
| The guard "a refused choice is not proposed again" | Aimed at the code that replaced its rule | As strict. |

## Small runs

One machine ran up to eight parts at once, on one shared disk. That disk was up to 92% busy.

| Commit | Runs | Outcome |
|---|---|---|
| d4ef32a | 33 of 41, and the one with no verdict | All 33 passed. The rest were not started, as a fix had landed. |
| c234484 | 5 of 41 | All passed. Six more were stopped for the next fix. |
| **4c53470** | **All 41: 973,053 requests** | **All passed.** |

So `growth` passed seven runs of seven, and all twelve runs of `long-night` saw partitions parked.

## Full size

`evening-peak.json --hot 150 --seed 2300` on twelve machines, where the last check had ten. So its shares of requests answered do not compare with these.

| Commit | Finding | Fix |
|---|---|---|
| 6d2ee7b, on ten machines | After `night`, one partition never ended its epoch. | [fbf1a54](index-bound-seats.md) |
| d4ef32a | In `bad-night`, a range began 452 bytes before a block that could not be read. The connection closed with no status line. | c234484 |
| d4ef32a | After `flaky-disk`, one seat of a hot partition still had another digest at 61.9 s, of 60. | 4c53470. The cause is likely but not proven: it fetched its missed writes behind copies of blocks. |
| 4c53470 | None in 23 scenes and 2,497,542 requests | |

Two shorter runs, of seven scenes in all, passed. A run that repeated `flaky-disk` saw seats agree in 10.5 and 23.1 s, and then ended with no verdict, as one machine's part had stopped.
`watch` passed through power losses on d4ef32a and on 4c53470, with 3 and 7 requests refused.

| Scene | d4ef32a: answered | Seats agreed by | 4c53470: answered | Seats agreed by | Service back by | Busiest machine's processors |
|---|---|---|---|---|---|---|
| `upgrade` | 78.7% | 13.8 s | 80.0% | 15.2 s | 16.2 s | 79% |
| `bedtime` | 99.4% | 10.5 s | 99.5% | 14.5 s | 15.7 s | 71% |
| `buckets` | 99.4% | 3.8 s | 99.4% | 4.4 s | 5.1 s | 83% |
| `album` | 93.9% | 25.4 s | 89.7% | 24.9 s | 26.4 s | 97% |
| `stalled-disk` | 100.0% | 2.2 s | 100.0% | 2.2 s | 2.9 s | 67% |
| `dead-disk` | 100.0% | 0.1 s | 100.0% | 0.1 s | 0.8 s | 64% |
| `spares` | 100.0% | 10.8 s | 100.0% | 8.8 s | 9.4 s | 64% |
| `tangle` | 88.2% | 22.9 s | 83.5% | 8.7 s | 10.0 s | 94% |
| `power-cut` | 78.4% | 8.6 s | 72.9% | 13.2 s | 14.4 s | 81% |
| `bad-night` | 58.1% | 13.3 s | 50.5% | 15.1 s | 16.3 s | 87% |
| `dark-home` | 99.6% | 11.8 s | 99.6% | 9.6 s | 10.5 s | 83% |
| `storm` | 98.7% | 14.9 s | 98.1% | 22.5 s | 23.7 s | 88% |
| `empty-disk` | 98.8% | 19.4 s | 98.8% | 21.2 s | 22.5 s | 82% |
| `old-disk` | 96.6% | 8.8 s | 96.6% | 6.9 s | 7.9 s | 84% |
| `full-disk` | 99.9% | 11.1 s | 99.9% | 13.8 s | 14.5 s | 70% |
| `sick-disk` | 99.7% | 8.3 s | 99.7% | 10.0 s | 10.7 s | 68% |
| `read-only-disk` | 100.0% | 0.1 s | 100.0% | 0.1 s | 0.8 s | 59% |
| `garbled-disk` | 100.0% | 6.2 s | 100.0% | 6.2 s | 7.0 s | 61% |
| `flaky-disk` | 96.5% | 61.9 s | 96.6% | 18.8 s | 20.1 s | 88% |
| `attack` | 99.9% | 10.5 s | 99.9% | 11.0 s | 11.7 s | 74% |
| `one-home` | 55.8% | 16.8 s | 56.9% | 12.9 s | 14.1 s | 58% |
| `copies-asleep` | 99.7% | 8.8 s | 99.7% | 8.6 s | 9.2 s | 74% |
| `night` | 79.0% | 14.3 s | 76.6% | 24.9 s | 26.6 s | 89% |

The shares include requests that had to fail. No machine's disk was over 25% busy during the faults.

**Not explained.** On 4c53470, `empty-disk` left 39 of 26,923 blocks in two homes. Nine scenes later 25 were, and 7 after `night`. On d4ef32a the same scenes began with 7, and were at none after four more.
The check demands two homes after those scenes, and three only after a sick disk, so this is no finding. It does not record whether they were the same blocks.
