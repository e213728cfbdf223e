# The witness: an independent check of the promises

## Problem

The product's tests and the lab's checker were written by those who wrote the product, and share their assumptions. The
witness was written from the promises of the starting design, the README and docs/ alone. Its author read `lab/run` and `lab/shard`, to borrow
homes and processes, and neither the product, its tests, `lab/load`, `lab/history` nor `lab/audit`.

## Choices

- **Its own judge, not a general search.** Every write has bytes of its own, so Gibbons and Korach's test of pairs of
  versions is exact and needs no time limit, however many writes failed. Deletions look alike, so that part is only
  sound. Against Porcupine on 20,000 random histories it accused none wrongly, and caught all 6,588 wrong ones.
- **Scenes with a recovery between them.** The manual allows one lost disk at a time. A free-running storm would
  leave that model, and its failures would prove nothing.
- **Twelve laptops first.** At 600, two faults rarely meet on one partition.
- **A full disk is a small tmpfs**, so that the node sees a real ENOSPC. fsync is free there; `watch` through real power loss covers fsync.

## What it found

| Found at | Failure | Seeds of `small.json` | Fixed by |
|---|---|---|---|
| e4b31bd | After a LIST had failed part-way, or while one was stuck, later LISTs on that gateway left out acknowledged objects or showed old versions, for good. | 1, 10-15, 18-20, 22, 23: 12 of 16 runs | 5817600 |
| e4b31bd | A host that restarted on a full disk exited, as it could not write `control.json`. | 1, 12, 17, 21 | 8d2f1ee |
| dbc97fd | Five blocks that were in two homes stayed in one for 146 s after the other was wiped, with `reconcile` at 30 s. | 33, with `--hot 150` and short timers | 408fadc |
| 8cec956 | At full size, refusals outlast a short partition for as long as the load does. The machines were out of CPU, and [the cause](peak-recovery.md) was found later. | `evening-peak`, 2300 | b1b888e |

With their listings taken out, the 14 records that were judged again had no violation, nor had the full-size one.
Seeds 1 and 10-23 were repeated unchanged after the first two fixes, and passed. After the last fix, every run was repeated once
on 8fa847f with the same seeds, scenes and limits, and [passed](../docs/figures/witness.md). Seed 33 had failed on a machine
at load 60, and passed on a quieter one; a seed does not fix the timing, so that one pass is weak evidence for the fix.

## Changes to the check after it first ran

1. **The path of a block.** `/v1/locate` had changed its form of a block's id, so the witness looked for files under wrong
   names and found every block missing. It now uses the id as the file's name. No limit changed. This was before its first commit.
2. **The ETag of a copy (8cec956).** The judge demanded that a copy keep its source's ETag. A copy of a multipart object
   between buckets gets the MD5 of its content, as on S3 and as docs/s3.md says. The client now records that MD5, and the judge
   accepts it, or the source's `md5-N`, for a copy of exactly that version. Size, metadata, bytes and order are checked as before.
   `TestPlantedViolations` has a case on each side.
3. **Growth's script (dba5b74).** It reused an invitation that a newcomer had made before hearing of their admission, which
   `donate` rightly refuses. It now makes a new one. No check changed.
4. **Growth made stricter.** It had passed without moving a seat, which takes 15 minutes with the default timers. It now
   shortens the generation, and demands that the new hosts have at least half their share of blocks and of seats.
5. **The seats' deadline made stricter.** The witness first looked at the seats once every request had ended. At full size
   that once took 76 s, so their 60 s went unchecked. It now looks after 45 s at the latest.

A model that wrote neither the product nor these changes reviewed them:

1. As strict, as far as can be told: it predates the first commit, so only the result could be read. A block that is not found still counts as in no home.
2. Looser by one ETag, which S3 allows. Any other ETag still fails.
3. As strict. `donate` was already repeated for two minutes, and now `invite` shares that time. No request may fail, as before.
4. Stricter. But growth no longer runs with the default generation.
5. Stricter about the deadline, and unchanged if all requests end within 45 s. If one does not, a partition that has been seen
   to agree is not looked at again after that request, which the old order would have done. A second look would close that.

## Earlier runs

These ran on Linux VMs of 8 cores and 32 GB.

| Run | Commit | Requests | Outcome |
|---|---|---|---|
| `small.json`, seeds 10-23, five scenes of 30 s each; odd seeds with short timers | 4fe8be3 | 285,243 | No violation. Seats agreed within 27 s, and service was back within 28 s. |
| `growth`, 3 homes to 50 | 4fe8be3 | 22,691 | None failed. The 47 new hosts held 92% of the blocks. |
| `watch`, two cooperatives, 8 power losses that dropped unsynced writes; five took all the hosts of one | 4fe8be3 | 131,536 | No violation; 68 writes were refused. |
| `evening-peak.json --hot 150`, ten scenes of 40 s, on 12 machines | 8cec956 | 811,946 | Stale listings, and hosts that would not start on a full disk; both are fixed since. No other violation. |
| `small.json --seed 33 --hot 150`, short timers, `storm,old-disk,power-cut,old-disk,empty-disk`, on a busy 32-core VM | dbc97fd | 53,603 | **Failed:** five blocks were still in one home 146 s after a disk was wiped. |

At full size the machines ran out of CPU after partitions and restarts. Refusals then outlasted the fault: 18 s after
the partitions of `storm` had ended, 10% of HEADs were answered. Service returned once the load stopped.

| Scene, at full size | Answered | Scene | Answered |
|---|---|---|---|
| `bedtime` | 98.5% | `power-cut` | 32% |
| `storm` | 27% | `attack` | 99.9% |
| `empty-disk` | 61% | `one-home` | 59% |
| `old-disk`, with all hosts restarting | 21% | `copies-asleep` | 99.7% |
| `full-disk` | 99.8% | `dark-home` | 99.6% |
