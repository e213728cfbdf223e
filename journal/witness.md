Packages: check. Release: 0.1. Status: replaced by [the one checker](one-checker.md).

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
on 8fa847f with the same seeds, scenes and limits, and passed: 812,514 requests at full size, where `storm` answered 42% and service took up to 88 s to return. Seed 33 had failed on a machine
at load 60, and passed on a quieter one; a seed does not fix the timing, so that one pass is weak evidence for the fix.

## Changes to the check after it first ran

1. **The path of a block.** `/v1/locate` had changed its form of a block's id, so the witness looked for files under wrong
   names and found every block missing. It now uses the id as the file's name. No limit changed. This was before its first commit.
2. **The ETag of a copy (8cec956).** The judge demanded that a copy keep its source's ETag. A copy of a multipart object
   between buckets gets the MD5 of its content, as on S3 and as docs/members/s3.md says. The client now records that MD5, and the judge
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

## The check after version 0.1

Nobody had changed `lab/witness` since 0.1. What it borrows had gained IPv6 and port mapping, which its workloads leave off.
The manual's new promises went into docs/promises.md. The witness covers few of them: it has one member, no grants, no rescue and no host that lies about records.

### Growth stopped at seven homes (fixed by 5a025d9)

On c243379, four of five keepers ran `keyroute settle`, and a newcomer was still refused a vote for the two minutes that the script waits.
With five homes or fewer, each vote also signs a settlement of its own motion. When two admissions pass at once, a late vote signs one that nobody else will.
`settle` prefers any proposal that is part of its own, so the keepers completed that one and left the other decisions open. That code is unchanged since 0.1, whose runs had not met it.

The failed run's rosters were gone, so the cause comes from short growth runs with `settle`'s output kept, which showed the capture, and from a
simulation of five keepers who gossip at random. With a mean of 1, 3 and 8 pulls between commands, 30, 50 and 91 of 400 seeds left a decision unsettled; with the fix, none.
My other guess, that honest votes had split the chain of settlements for good, happened in none of them. `TestSettlingIsNotCapturedByALateVote` fails without the fix.

The fix passes over one-motion proposals only while votes settle themselves. Dropping the preference altogether was not built: in a large
cooperative, keepers sign over days while new motions pass, and their votes would split.

### Seats agreed after 65.6 s (improved by fa5b955)

Seed 71, with short timers and two thirds of the nodes starting on 0.1, shared three cores with another run on a machine at load 74. After `empty-disk`
the seats were first seen to agree at 65.6 s. The witness passed it, as its last look, though late, found agreement. That is now a failure, and this run counts as one.

| Seed 71, short timers | Seats agreed after `empty-disk` |
|---|---|
| On an 8-core VM: mixed, new, 0.1 | 18.8, 0.8, 3.3 s |
| Alone on the three cores, of which it used up to two: mixed | 11.5 s |
| Two runs on them: mixed | 32.2 s |
| Two runs and six busy loops: mixed; new | 16.6 s; 51.2, 29.5, 55.8 s |

So it needs no old nodes, and grows as CPU shrinks. In two debug logs hundreds of seat changes failed, most often on meeting another seat's attempt, and
epochs went on beginning. I found no one partition that was stuck, but did not follow each. Nothing was changed then, and the later passes do not cancel the miss.
[The causes](index-seat-change.md#hosts-that-are-short-of-cpu) were found later. With fa5b955, four starved runs took at most 46.4 s.

### Changes to the check

Both only add failures, and a model that did not write them read them. The full-size runs, seeds 10-23, seed 70, `growth` and `watch` came before the second; the times that they report are under 60 s.

6. **A PUT that got `SlowDown` must never be read (49e52cd),** as the manual now says. `TestPlantedViolations` has a case on each side.
7. **A look at the seats that ends after 60 s fails (85087cd).** It has no test of its own.

The lab itself hung once (472338e). Three routers at real-time priority spun in the Go runtime on three cores, waiting for a thread of
lower priority, and starved a second run too. Both went on when that priority was lowered. The default now leaves a core without a router. Two labs on the same few cores could still do it.

### Every run before the present figures

| Run | Commit | Requests | Outcome |
|---|---|---|---|
| `small.json`, seeds 40-47, ten scenes; odd seeds with short timers | 4785e18 | 312,614 | No violation. |
| Seed 50, and 51 with short timers, upgrading from 0.1, on shared cores | 4785e18, df401a3 | 76,117 | No violation. Seats agreed within 50 s. |
| Seed 60 with `--hot 150`, three scenes; 61 with `--hot 600`, two | 206bb5c | 80,449 | No violation. Seed 61 got 10,674 `SlowDown`. |
| Seeds 10-23 | c243379 | 285,181 | No violation. |
| `watch`, 8 power losses | c243379 | 131,517 | No violation; 73 writes were refused. |
| `growth --seed 10` | c243379 | | **Failed** at seven homes. |
| `evening-peak.json --seed 2300 --hot 150` | c243379 | 822,185 | No violation. Service was back within 37 s. |
| Seed 70, upgrading from 0.1 | c243379 | 38,157 | No violation. |
| Seed 71, upgrading from 0.1, short timers | c243379 | 38,032 | No wrong answer. **Seats were not seen to agree within 60 s.** |
| Growth to 7 homes with 1 s to spread, up to 18 times, to read `settle`'s output | c243379 | | No check of promises: 1 s is too short, and those that I read failed for want of spread. |
| Seeds 71 and 72 on shared cores | 5a025d9 | | **No verdict:** the lab hung, after nine scenes and five. |
| Seed 71, three scenes, six times for the table above | 5a025d9; one 0.1 | 73,685 | No violation. |
| `evening-peak.json --seed 2300 --hot 150` | 5a025d9 | 822,741 | No violation. Seats agreed within 39 s; `power-cut` answered 81.4%, and `old-disk` 89.0%. |
| Seeds 10-23; 1 and 71-73; 33; and 70, 71 and 74 upgrading from 0.1 | 5a025d9 | 599,790 | No violation. Seats agreed within 37 s. |
| `growth --seed 10`; `watch`, 8 power losses | 5a025d9 | 154,992 | No violation; `watch` had 66 writes refused. |
| `access`, seeds 1-5; 6-9; 1, 4, 10 and 11 | e477152; 816e551; 6092744 | 409,871 | No violation. None of 188,196 forbidden requests was served. |

## Grants, revocations and recovery

The witness had one member, so every promise about access rested on the product's own tests. `witness access` was written from the manual and the
commands' output. It reuses the load on contended keys, the client and the judge. The record gained each change of a right with its times, and the judge bounds
what a caller may have been allowed to do during a request. In a quiet run about a tenth of the requests or fewer overlap a change, and may go either way.

S3 shows only what a majority of seats says, so "refused everywhere" is checked with `keyroute status` on the device that was shut out, which asks every laptop.

| Found at 918a438 | Seen | Fixed by |
|---|---|---|
| A write that raced with a change of its writer's grant got 403, and took effect. Twice it was a DELETE, and the object was gone. | Seeds 1, 2 and 4 of five | e4f43db |
| A guest who might only read got 204 for deleting an absent key. | Every seed, 13 to 20 times | e4f43db |
| A host whose disk had stalled neither applied nor passed on a revocation, and went on serving. | The first run | 92ff52c |
| A copy between buckets never gave up on stalled holders: 21 were still running after two minutes. | The first run | 3f40f9b |

The first run met the last two by chance: other work had stalled the machine's disk, and a host took up to 50 s to start. It also had 39 keys unreadable for over 120 s,
which were read in the end; I put that down to the stall, and did not prove it. Both faults were then reproduced with five hosts on a frozen loop filesystem (`fsfreeze`).
There an expelled member still read its data 30 s after the last vote, and a copy of 20 KB was still running after 100 s. With the fixes they got 403 at the first look, after 10 s, and 503 after 45 s.
**No run of the witness stalls a disk on purpose,** so Go tests alone guard those two.

Two things changed after that first run. Later runs keep the nodes on tmpfs, which spares them the stall. And a deletion that was served without
the right no longer explains an absence, which only adds failures. Both were [reviewed later](#changed-tests-read-by-a-model-that-wrote-none-of-them). Seeds 1-5 were repeated unchanged after the fixes, and passed.

As a control, seeds 1 and 2 ran on version 0.1, where changes of grants at one moment could undo each other. Seed 1 had 15 requests wrongly denied, which no later build has shown; seed 2 had none.

## Four tests that were loosened as they were written

| Test | What gave | Verdict |
|---|---|---|
| A hot read that nobody helps (0fe201c) | From a whole block to a range, with no comparison of bytes. | **Too loose, and it hid a miss.** The whole block took 45.08 s, which is past an S3 request's own limit. Since 022382f the wait is 35 s, and the test holds both reads to a time and compares their bytes. That is strict. The first test's 12 s for a whole block is no longer promised. |
| `TestRateIsRightFromTheStart` (f6339eb) | No rate need be given until 10 s, where it was 4 s. | Strict enough. Any rate that is given must be right, now from the first second, and the manual promises no time. |
| `TestClosingLidHandsOverFirst` | The other nodes have a minute to follow the new root, where a draft demanded it at once. | Strict enough, with `TestLeavingRootIsReplacedBeforeItSleeps`, which allows all nodes 4.5 s. With the resignation taken out, both fail. |
| Sprayed holes (0f3a80c, 64b39cf) | Three tests may try twice for a hole, and the bound became `router.Waste`. | The second try is fair, as `TestMostAttemptsHitAndCostLittle` demands nine hits in ten. Where packets go is held strictly: none, for eight kinds of lie. **How many is not:** the bound comes from the product's own constants, and with the four budgets multiplied by 100 the package's tests still pass. It now has the manual's numbers, and `TestSprayingKeepsToItsRate` holds the other budget. |

## The check on f460eb4

A model that wrote neither the product nor the witness repeated every run once, with the same seeds, scenes and limits. None failed.
It differs from the check before in three ways:

- The small runs, `growth` and `access` kept their nodes on tmpfs, as other work had just been stalling the machine's disk. So their times flatter the product
  beside the earlier ones, and only the full-size run and `watch` met a disk.
- `watch` ran for six minutes, and its layout and the times of its power losses were made anew, as the earlier ones were not written down. The counts of refused writes cannot be compared.
- `access` had one new seed, 12.

At full size the seats were seen to agree 44.5 s after `storm`, where it had been 23.9 s; after `empty-disk` it went from 38.3 s to 10.7 s. The witness waits up to 45 s for
running requests before it looks, so this may be one slow request and not the seats. The record was not searched for it.

| Run | Requests | Outcome |
|---|---|---|
| `evening-peak.json --seed 2300 --hot 150` | 823,150 | Service was back within 46 s. `power-cut` answered 86.8%, and `old-disk` 93.8%. |
| Seeds 10-23; 1 and 71-73; 33; and 70, 71 and 74 upgrading from 0.1 | 600,976 | Seats agreed and service was back within 20 s. |
| Seed 71, short of CPU | 11,480 | Seats agreed after 27.3, 32.1 and 42.4 s. |
| `growth --seed 10`; `access`, seeds 1, 2 and 12 | 118,715 | None of 43,767 forbidden requests was served. |
| `watch`, 8 power losses | 195,745 | 428 writes were refused. |

### Changed tests, read by a model that wrote none of them

Where a verdict names a broken product, that was tried in a scratch copy.

| Test | Verdict |
|---|---|
| `TestBlocksStoredUnderALargerQuotaAreStillCopied` (b376770), from 90% of a disk to 75% | **Looser, because the product promises less.** The old test fails at block 128 of 150. 75% is the host's part in that test, and with the old quota ignored it still fails, at block 9. But an old quota now covers at most 78% of a disk. By arithmetic, if two of five equal homes are removed from the roster, a member who had filled the default quota is due 83%, and the rest is refused. `TestDataWithinQuotaIsAlwaysRepaired` never shrinks the quota. The manual gave the bound. [Since fixed](#the-check-on-e88b1ad), by e92f88c. |
| `TestRetriesDoNotCrowdOutAClientThatKeepsAsking` (f460eb4), from 4 requests a second to 6 | **Looser: its workload was changed to fit the product.** At 4 a second it fails, with 514 retries served beside 1,190 new requests, where 148 are allowed. It passes at 5, the manual's figure, which it does not try. The commit, the manual and the figures state the trade, and `TestAClientThatSlowsDownLosesNothing` became stricter with it. At 6 it still fails if every held retry is served. |
| The limits of `TestARetryIsNotShedAgain`, moved to `TestRetriesAreBoundedAndTakeTurns` (a3c3c1d) | As strict. One more turn fails it, and so does one more retry in progress. It counts exactly, though on the queue alone, where the old test counted a real gateway's calls. Both take the limits from the product's constants: with 40 turns in place of the manual's four, the tests of retries and overload passed, until 95eb6ff. |
| `TestOldSeatsThatWakeDoNotAnswer` (ea10848) | As strict, with the same assertions. It passed 20 of 20 runs, and without the rule that it guards it failed 20 of 20. |
| `TestLongCopyKeepsItsClientWaiting` (3f40f9b) | As strict for a copy that moves: it still takes ten minutes, and fails if progress does not put off the deadline. A silent copy must now fail, which `TestStuckCopyFailsWithinAMinute` holds. Until 95eb6ff, no test in `internal/s3` noticed if a long CompleteMultipartUpload lost its exemption from that deadline. |
| Spraying (073bcb4) | Stricter. Doubling any of the four budgets fails a test. The other end's "twice that" is not held: with `easyShare` at 200, the tests of spraying pass. |
| In `access`, a forbidden DELETE explains no absence | Stricter. With fewer deletions to choose from, the judge can only accuse more. `TestPlantedViolationsOfAccess` fails without the rule. |
| `access` on tmpfs | **The same judge, but an easier run.** It takes away the stalled disk that had found two faults by chance. Both were fixed and have Go tests. The 39 keys that were unreadable in that run remain unexplained. No code changed: `TMPDIR` chooses the disk. |
| `lab/drill` since 918a438 (ceb00a6) | As strict. Two functions were factored out, and no limit changed. The new `crowd` drill is a measurement, with no limit on speed. |
| `growth`, moved onto `lab/witness/street` (48dfbcb) | As strict, with the same patience, generation and checks. |

## The check on e88b1ad

Two fixes followed that check: e92f88c to the quota on copies, and e88b1ad to repair's pushes. A model that wrote neither the product nor the witness repeated
[every run](witness-figures.md) once, with the same seeds, scenes and limits. It added the drills `loss` and `second`, as the last fix is in repair. None failed.
No run aims at a quota, so they show that the fixes broke nothing else, and Go tests hold the fixes themselves.

At full size `power-cut` answered 84.9% where it had 86.8%, and `old-disk` 92.2% where it had 93.8%. One run of each cannot tell that from chance.
After `storm` the seats agreed in 28.3 s, though the slowest requests had ended after 13 s. So a slow request does not explain that wait.

`watch` had the same layout, and the same gaps between its power losses. Whether each host had a home of its own was not written down before; now it has.
With the hosts on machines A, B and C, these lost power:

| Seconds into the load | 37 | 82 | 122 | 162 | 212 | 290 |
|---|---|---|---|---|---|---|
| Machine | A | A | B | A | A, B and C | A |
| Seconds until its hosts were started | 4 | 4 | 4 | 4 | 12 | 4 |

### Tests changed by 95eb6ff and e92f88c

The same model read them, and broke the product in a scratch copy. e88b1ad changed no test.

| Test | Verdict |
|---|---|
| `TestRetriesAreBoundedAndTakeTurns`, with the manual's four turns | Stricter. It fails with five. |
| `TestLongCompleteKeepsItsClientWaiting`, new | Strict. It fails if a Complete loses its exemption from the deadline. |
| `TestBlocksStoredUnderALargerQuotaAreStillCopied`, from 75% of a disk to 90% | Stricter than on f460eb4. It fails with `oldQuotaShare` at 0.7 or 0.85, and with the old quota ignored. It is not the test from before b376770, as its old quota is a fifth larger. With the smaller one, the host's part is 75%, and it refuses block 135 of 150. |
| `TestAFullQuotaIsRepairedWhenFiveHomesBecomeThree`, new | Strict about the limit: at 0.7 a host takes 78% where 83% is due. It computes the limit, and moves no block. |
| `TestOneMemberLeavesRoomInASmallCooperative`, one bound from 0.78 to 0.83 | **Looser, by a stated trade.** The test gives 0.821, but on a stand-in for the roster: [the real one allows 95%](quota-records-and-copies.md#third-round-a-cooperative-of-under-30-members). But that case no longer reaches the cap: **with `oldQuotaShare` at 100, the tests of quotas in `internal/block` pass.** `TestNoOldQuotaTakesAWholeDisk` was added for that, and fails at 100. |
