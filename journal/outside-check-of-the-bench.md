Packages: check. Release: 0.5. Status: replaced by [the check of 0.7](outside-check-of-0.7.md).

# The outside check, on the bench, conditions, habits and parity

**The problem.** Much of the core had changed since [the last outside check](outside-check-of-0.5.md), and the checker knew no conditional writes, habits or parity.

**The result.** It showed one loss, which is fixed. No other run showed a lost write or a wrong answer. Six runs missed the 60 s in which seats must agree.
Up to six runs shared four cores, which were 86% to 100% busy. So a run made only 2,000 to 12,000 requests, and none says anything about speed.

## The loss

An SDK's repeat of a conditional write could take effect twice, as the history was searched for its first attempt only before a refusal.
A repeated `If-None-Match: *` brought back a deleted object, and a repeated `If-Match: *` replaced a later, acknowledged write. A repeat now also searches before it writes (`b8a958ae`).

It was found by reading the code. Three random runs of `swaps` missed it. Once the load put another gateway's write between the two attempts, it showed on 34 keys.

## What was added

This was a patch, and is now part of [the checker](../check/README.md). It had [a second reading](outside-check-of-shared-rounds.md#a-second-reading-of-the-last-patch).

| Promise | Check |
|---|---|
| A write happens only if its condition holds, a refusal only if it does not, and a refused write has no effect. | In the usual load, gateways contest new keys with conditional PUTs, copies, completions and deletes, beside plain writes, batch deletes and listings. One order must explain all. A planted second winner must be caught. `swaps` has only this load. |
| A repeat takes effect once. | Some first answers are dropped, and all attempts count as one request. |
| A move costs no copy. | `habits`: 18 nights among 11 homes, whose habits change after nine. Two homes are destroyed, and one is revoked. The homes of 400 blocks are counted twice a second by day. |
| A read from parity is right. | `parity`: 21 homes make rows in a storm. Then all copies of six blocks sleep in turn, and two homes are destroyed. |

One check was replaced. The load sent `If-None-Match: *` as a damaged upload, which had to be refused. It is now judged as a conditional write.

## Runs

"Fix" means with the change above. Generations are the scene's own unless given.

| Commit | Scene (seed), homes | Result |
|---|---|---|
| `d85c6c93` | `power-cuts` (11), 6, with the unchanged checker | **Failed**: 11 "damaged" uploads were taken. See the replaced check. |
| | `swaps` (11), 5, with lag | held |
| | `storm` (11), 11, and `upgrade` from 0.4 (11), 6, both with generations of 4 s; `old-disks` (11), 10 | **Failed**: seats did not agree in 60 s. All else held. |
| | `habits` (11), 11 | **Failed** likewise. Watched blocks gained a home 248 times. All 1,764 keys read back, and every live block had three homes. |
| `1880dc4a` | `swaps` (12, 13), 5; `power-cuts` (12), 10 | held |
| | `swaps` (13), 5, with late repeats | **Failed**: the loss |
| `bcd4b1c8`, fix | `swaps` (13), 5, with late repeats; `storm` (12), 6, with lag; `old-disks` (12), 6, with reboots; `parity` (12), 21 | held |
| | `upgrade` (12), 6 | **Failed**: seats did not agree in 60 s. Service took 52 s to return. |
| `6638ced1`, fix | `storm` (13), 20, and `old-disks` (13), 10, both with generations of a day; `power-cuts` (13), 6 | held |
| | `habits` (12), 11 | **Failed and not finished.** Service took 74 s, seats did not agree, and a DeleteBucket got its 503 after 51.5 s. Then 35 generations did not pass in time, so nothing was read back. No move had cost a copy, in 551 gains. |
| `ea763efa` | `power-cuts` (11), 6 | held |
| | `parity` (13), 21 | held |
| `e4d7b5f3` | `swaps` (14), 10 | held |
| | `storm` (14), 11, with generations of a day | held. Service took 31 s to return, though it ran nearly alone. |

## What is open

**Agreement.** The check asks one host after another, and wants no partition to be changing seats. But each short generation changes them all, and starved changes took seconds.
In two failed runs, all hosts were later asked at once, 12 times in all. One to four of 14 or 17 partitions differed, and never the same one twice in a row.
That points to the check and the load, and not to a stuck partition. It is no proof, as none was played again on free cores. The check is unchanged.

**Parity has gaps.** Nine of 12 objects were read whole while a block had no copy awake, and three got 503. In the one that was looked into, a block that had four rows had none 100 s later.
The load was overwriting other large objects, so a stripe may have been dropped before its successor was made. Parity counts towards no promise.

## Not checked

Benches of over nine seats; `images`, `amnesia`, `huge` and `no-snapshots`, so no scan or copy of a large bucket; versions and locks; a block rebuilt after losing every copy.
Runs with generations of a day collect nothing.
