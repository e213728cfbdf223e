Packages: check. Release: 0.4. Status: replaced by [the check of 0.7](outside-check-of-0.7.md).

# The last check of the promises

A model tester who had not written the code made this check, and this is its account. The program was 98efa89 with the change of 7d75f3c, as that stood shortly before it landed.
Since then only a message and the fix of [`removed-disk-put-back`](bug-removed-disk-put-back.md) have changed the product. [An earlier check](promises-checked.md) had more time. The scripts are not in the repository.

In the last check from outside, 19 of the 65 promises held, 38 are broken, and 8 were not checked on this build.
One scene failed, as third copies came late (P3, P4). The other broken promises are those of the README's known issues. No run showed a lost write or a wrong answer.

The unchanged program ran as separate processes on loopback, from 12:37 to 12:56 UTC on 7 January 2027. The machine was overloaded: its load was 62 to 235 on 32 cores. So nothing here measures speed.

## The promises

A promise counts as broken if a row of the README's known issues breaks it, even within a limit that the manual admits. Those bugs come from reading that list: these runs did not try to show them.
"All scenes" are the 35 that held and have a record, with 391,345 requests. "Held" means only that these runs saw no violation. Known issues that break none of the 65: `split-paste`.

| Promise | Result | Bugs, runs and counts |
|---|---|---|
| P1 Two homes at acknowledgement | Held | All scenes: 3,817 blocks were in two homes when acknowledged. `power-cuts+reboots` (24,513 requests) |
| P2 Survives a lost home | **Broken** | `unknown-rescue`, `rescue-seat-keeps-failed-write`, `several-old-disks`, `one-seat-forgets`. Otherwise held: `night-loss+reboots` (616 requests), `dark-homes` (9,053 requests) |
| P3 A third copy follows | **Broken** | Late in `lost-restart+reboots`, for 21 blocks: see below. It is now `slow-repair-start`. Otherwise held: all scenes, 20,397 live blocks in three homes |
| P4 Lost copies are replaced | **Broken** | Late in `lost-restart+reboots`; `newcomer-loses-devices`, `repair-room`. Otherwise held: `dark-homes` (9,053 requests) |
| P5 503 without two homes | Held | `asleep` (8,322 requests) |
| P6 Failed writes replace nothing later | **Broken** | `cut-off-client`, `failed-write-after-copy`, `rescue-seat-keeps-failed-write`. Otherwise held: all scenes, 1,878,131 looks at a key |
| P7 Refused writes have no effect | Held | All scenes: 11,198 answers of 403, 826 of 501 and 293 of `SlowDown` |
| P8 Damaged uploads | Held | All scenes: 643 damaged uploads refused |
| P9 Buckets are atomic | **Broken** | `deleted-before-return`, `rescue-ends-upload`. Otherwise held: all scenes, 567 racing buckets |
| P10 The phrase recovers all | **Broken** | `rescue-unlists-bucket`, `guest-write-unlisted`. Otherwise held: `roster` (11,932 requests) |
| P11 Upgrades | Held | `upgrade` (8,944 requests). See the upgrades below. `one-home-stops-all` can make a rescue necessary |
| P12 Collection | Held | All scenes: 33,785 keys read back, and 2,419 MB collected |
| P13 A day for a read | Not checked | `straddle` was cut off |
| P14 Multipart uploads | **Broken** | `rescue-ends-upload`. Otherwise held: `wide-storm` (10,871 requests) |
| P15 Retiring | **Broken** | `false-liars`. Otherwise held: `retire` (10,793 requests) |
| P16 Expelling | Held | `roster` (11,932 requests). A handover was not played |
| P17 Former members | Not checked | No scene lasts for weeks. The roster's own tests passed (`go-roster`) |
| P18 Rescue | **Broken** | `unknown-rescue`, `rescue-refuses-returning-writes`, `rescue-seat-keeps-failed-write`, `cut-off-seats`, `deleted-before-return`, `rescue-not-believed`. Otherwise held: `rescue-return` (18,305 requests), `rescue+reboots` (27,791 requests), `wide-rescue+reboots` (40,694 requests), `rescue-night` (923 requests) |
| P19 Fresh reads | **Broken** | `cut-off-seats`, `unknown-rescue`, `rescue-refuses-returning-writes`, `lost-key-404`, `several-old-disks`, `one-seat-forgets`, `most-seats`, `backdated-conditions`. Otherwise held: all scenes, 1,878,131 looks at a key |
| P20 Fresh listings | **Broken** | `cut-off-seats`, `unknown-rescue`, `several-old-disks`, `one-seat-forgets`, `writer-edits-listing`, `bumped-date`, `sync-slow-clock`. Otherwise held: as P19 |
| P21 Buckets' existence | **Broken** | `rescue-unlists-bucket`, `guest-write-unlisted`. Otherwise held: `races` (8,973 requests) |
| P22 One winner | **Broken** | `cut-off-seats`, `unknown-rescue`, `rescue-refuses-returning-writes`, `several-old-disks`. Otherwise held: as P19 |
| P23 One version in a read | Held | All scenes, 391,345 requests |
| P24 An outage is no 404 | **Broken** | `lost-key-404`. Otherwise held: all scenes, 49,105 answers of `NoSuchKey` |
| P25 503 within 15 s | **Broken** | `get-breaks-off`. Otherwise held: `asleep` (8,322 requests) |
| P26 503 after 45 s | Held | All scenes: 5,170 answers of 503, none late |
| P27 Deleted stays deleted | **Broken** | `rescue-refuses-returning-writes`, `several-old-disks`. Otherwise held: `months-small` (21,543 requests) |
| P28 Batch deletes | Held | All scenes with the mixed load. Batches were not counted apart |
| P29 Overload | **Broken** | `crowded-gateway`, `silent-timeout`. Otherwise held: `overload` (5,329 requests) |
| P30 S3 limits and clients | **Broken** | `silent-timeout`, `clients-own-faults`, `bumped-date`, `sync-slow-clock`. Otherwise held: `limits`. Of the clients only boto3 ran, and no object had 2 GB |
| P31 No wrong answer from faults | **Broken** | `cut-off-seats`, `cut-off-client`, `silent-timeout`. Otherwise held: `wide-storm` (10,871 requests), `stalls` (12,375 requests) |
| P32 Old or empty disks | **Broken** | `several-old-disks`. Otherwise held: `old-disks` (16,005 requests) |
| P33 Full or sick disks | **Broken** | `sick-disk-wait`, `one-home-stops-all`, `will-names-lost-laptop`. Otherwise held: `hung-disk` (17,144 requests), `dead-disk` (12,900 requests), `full-disk` (14,060 requests) |
| P34 Rot | Held | `rotten-disk` (13,668 requests), `x-forge` (762 requests) |
| P35 Service returns unaided | **Broken** | `one-home-stops-all`, `executor-away`, `will-names-lost-laptop`, `open-host-renumbered`, `forged-rescue-note`, `rescue-not-believed`, `starved-founding`. Otherwise held: all scenes, 46 recoveries timed |
| P36 Nights | **Broken** | `night-blip`, `sparse-night`, `lids-at-once`, `night-quota`. Otherwise held: `x-night-15` (6,254 requests) |
| P37 Sleep causes no repair | Held | `asleep` (8,322 requests). Minutes of sleep, and not hours |
| P38 Repair starves nothing | Held | `x-repair` (1,480 requests). Far less than 4 TB |
| P39 Growth | Not checked | The machine was too busy. Held on 082ebb9 only: `growth` |
| P40 The evening peak | Not checked | The machine was too busy. On 082ebb9 only: `lab-peak`, at 6% of the size, had 99.96% on time |
| P41 Room for repair | **Broken** | `repair-room`. Otherwise held: `full` (10,283 requests) |
| P42 Quotas | **Broken** | `night-quota`, `parts-keep-quota`. Otherwise held: `quota` (7,650 requests) |
| P43 Spares and caches | Not checked | No time for `patchwork`, which deletes such files |
| P44 Only ciphertext | Held | All scenes: 224,968 files on hosts searched |
| P45 Logs name nothing | Held | All scenes: 441 logs searched. `log-names` (284 requests) |
| P46 Grants | **Broken** | `shared-with-all`, `revoked-with-a-seat`, `port-taken`, `lost-key-404`. Otherwise held: `grants` (13,458 requests) |
| P47 Revocation | **Broken** | `revoked-with-a-seat`, `shared-with-all`. Otherwise held: `roster` (11,932 requests) |
| P48 Forged sources | Held | `lab-forged`: 14 laptops, 22,515 forged packets dropped |
| P49 Routing under attack | Held | `lab-forged`: 1,419 requests, all on time. 500 keys, and not 5,000 |
| P50 No authority, any NAT | **Broken** | `two-addresses`, `open-host-renumbered`. Otherwise held on 082ebb9 only: `lab-peak` |
| P51 Hosts cannot forge | **Broken** | `one-seat-forgets`, `most-seats`, `revoked-with-a-seat`. Otherwise held: `x-forge` (762 requests) |
| P52 The roster | **Broken** | `six-seniors`, `newcomer-loses-devices`. No outside check; the roster's own tests passed (`go-roster`) |
| P53 Tokens and links | **Broken** | `old-link`, `port-taken`. Otherwise held: `limits` |
| P54 `status` and `doctor` | **Broken** | `rescue-not-believed`. Otherwise held: all scenes, 26 reports compared with the disks |
| P55 One static program | Held | `static` |
| P56 Three distinct homes | **Broken** | `newcomer-loses-devices`, `repair-room`, `loosened-checks`. Otherwise held: all scenes, 93,556 epochs' seats and every live block in distinct homes |
| P57 Full size | Not checked | It needs many machines |
| P58 Guests | **Broken** | `revoked-with-a-seat`, `writer-edits-listing`. Otherwise held: in part, `grants` (13,458 requests) |
| P59 One roster | Not checked | No outside check, but for the one revocation in `roster`. The roster's own tests passed (`go-roster`) |
| P60 False rescues | **Broken** | `forged-rescue-note`. Otherwise held: the command refuses, `x-false-rescue` (7,135 requests) |
| P61 Back in seconds | **Broken** | `one-home-stops-all`, `executor-away`, `night-blip`. Otherwise held: `x-seconds` (4,490 requests) |
| P62 A host's limits | **Broken** | `metered-forwards`, `loosened-checks`. Otherwise held: `x-offer` (6,314 requests), `x-repair` (1,480 requests) |
| P63 Three proofs | Held | `x-proofs` (1,036 requests) |
| P64 Reads | **Broken** | `get-breaks-off`. Otherwise held: `x-reads` (626 requests) |
| P65 At most once | Not checked | It cannot be seen from outside. The transport's own tests passed (`go-once`) |

## Every run

The scenes had seed 48836, and ran about ten at a time on 15 cores that other work also used. With `+reboots`, every start follows a reboot. The `go-` runs are the project's own tests, and `lab-` its own lab.

| Run | Began | Result | Seconds | Requests | Keys read back | Cores busy |
|---|---|---|---|---|---|---|
| `night-loss+reboots` | 12:38 | held | 116 | 616 | 281 | 100% |
| `wide-storm` | 12:38 | held | 252 | 10,871 | 1,487 | 100% |
| `power-cuts+reboots` | 12:38 | held | 256 | 24,513 | 1,374 | 100% |
| `roster` | 12:38 | held | 272 | 11,932 | 853 | 100% |
| `rescue-night` | 12:38 | held | 284 | 923 | 552 | 100% |
| `races` | 12:38 | held | 298 | 8,973 | 280 | 100% |
| `rescue-return` | 12:38 | held | 452 | 18,305 | 1,338 | 100% |
| `rescue+reboots` | 12:38 | held | 558 | 27,791 | 1,914 | 99% |
| `wide-rescue+reboots` | 12:38 | held | 688 | 40,694 | 3,139 | 99% |
| `lost-restart+reboots` | 12:40 | **failed** | 364 | 11,179 | 2,899 | 100% |
| `stalls` | 12:42 | held | 236 | 12,375 | 1,063 | 100% |
| `upgrade` | 12:42 | held | 256 | 8,944 | 1,237 | 99% |
| `calm` | 12:43 | held | 78 | 12,751 | 1,466 | 100% |
| `retire` | 12:43 | held | 254 | 10,793 | 761 | 99% |
| `x-seconds` | 12:44 | held | 270 | 4,490 | 568 | 99% |
| `x-night-15` | 12:44 | held | 356 | 6,254 | 1,584 | 98% |
| `grants` | 12:45 | held | 266 | 13,458 | 923 | 97% |
| `asleep` | 12:45 | held | 286 | 8,322 | 880 | 97% |
| `full` | 12:46 | held | 134 | 10,283 | 1,563 | 99% |
| `quota` | 12:46 | held | 270 | 7,650 | 742 | 96% |
| `dark-homes` | 12:46 | held | 326 | 9,053 | 1,700 | 94% |
| `overload` | 12:47 | held | 234 | 5,329 | 712 | 93% |
| `old-disks` | 12:47 | held | 306 | 16,005 | 2,740 | 94% |
| `months-small` | 12:47 | held | 308 | 21,543 | 1,049 | 94% |
| `x-proofs` | 12:48 | held | 106 | 1,036 | 632 | 94% |
| `x-forge` | 12:49 | held | 24 | 762 | 296 | 91% |
| `x-offer` | 12:49 | held | 130 | 6,314 | 615 | 89% |
| `x-reads` | 12:49 | held | 266 | 626 | 276 | 89% |
| `static` | 12:50 | held | 2 |  |  |  |
| `limits` | 12:50 | held | 12 |  |  |  |
| `log-names` | 12:50 | held | 40 | 284 |  | 90% |
| `x-false-rescue` | 12:50 | held | 74 | 7,135 | 543 | 85% |
| `hung-disk` | 12:50 | held | 66 | 17,144 | 636 | 85% |
| `go-once` | 12:51 | held | 8 |  |  |  |
| `rotten-disk` | 12:51 | held | 68 | 13,668 | 577 | 95% |
| `x-repair` | 12:51 | held | 154 | 1,480 | 562 | 88% |
| `lab-forged` | 12:51 | held | 158 |  |  |  |
| `lab-metered` | 12:51 | held | 230 |  |  |  |
| `straddle` | 12:51 | **cut off** |  |  |  | 85% |
| `x-night-30` | 12:51 | **cut off** |  |  |  |  |
| `go-roster` | 12:52 | held | 86 |  |  |  |
| `go-e2e` | 12:52 | held | 84 |  |  |  |
| `go-liars` | 12:52 | held | 142 |  |  |  |
| `dead-disk` | 12:53 | held | 66 | 12,900 | 585 | 93% |
| `full-disk` | 12:54 | held | 66 | 14,060 | 573 | 93% |
| `half-written` | 12:54 | held | 64 | 24,068 | 284 | 84% |
| `duels+slow` | 12:54 | **cut off** |  |  |  |  |
| `impatient` | 12:54 | **cut off** |  |  |  |  |

Never started: `growth`, `lab-peak`, `lab-repair`, `x-night-40`, `rescue-return+odd`, `wide-three`, `patchwork`, `evenings`, `parked`, `turnover`, `ages`, `hung-storm`, `churn`, `upgrade-01`, `old-backup`, `amnesia`, `storm+lag`, `wide-storm+reboots+abandon`, `night`, `night-owls`, `months`, `wide-months`, `patchwork-three`, `no-snapshots`, `huge`.

These also ran from 12:52 on nine other cores, in case the first list did not reach them. They are in no total: `static` held, `limits` held, `x-forge` held (762 requests), `log-names` held (284 requests), `x-false-rescue` held (6,994 requests), `x-proofs` held (1,036 requests), `lab-forged` held (1,419 requests).

A second checker, which shares no code with the first, ran on the same cores:

| Run | Result | Requests | Keys and buckets judged |
|---|---|---|---|
| `storm3` | held | 4,045 | 292, of which 0 wrong and 0 undecided |
| `storm5` | held | 1,498 | 293, of which 0 wrong and 0 undecided |
| `night4` | held | 1,588 | 296, of which 0 wrong and 0 undecided |
| `images3` | held | 3,410 | 291, of which 0 wrong and 0 undecided |

## The runs that did not hold

- **`lost-restart+reboots`** broke P3 and P4 by the checker's limit. After the second lost home, 21 blocks still had only two counted copies after 154 s, where 150 s are allowed with a `repair_wait` of 60 s. That was about 100 s after the verdict. The four that it printed are of one volume, and had a spare copy in a third home. Every key read back, and 95 s later every block had three homes. The cores were saturated in 349 of 352 s. On 082ebb9 the same wait took 124 s, on cores that were 72% busy. The cause was not found, so the load is only a guess. It was not repeated.
- **The first upgrades from 0.1 and 0.2** failed one check. After three of five laptops were replaced, `status` did not say "Nothing to repair" within 200 s. The nodes were starved: one had run for 19 s, and its threads had waited 524 s for a core. In the one from 0.1, `status` counted 710 partitions left to move, and 549 about 45 s later. The script goes on to destroy the old laptops, so both were stopped. Each was played once more, with the same seed and a larger share of the cores.
- Runs marked as cut off were stopped at 12:56, when time ran out. They have no verdict. `straddle` had played to its end, but had not yet been judged.

## Upgrades

Five homes were upgraded in a random order under load, with kills at first starts (seed 528593). Then keys were changed, three laptops were replaced, and a new device recovered from the phrase.
The script's limit of 560 s was lifted, and all moved to nine quieter cores at 12:50.

| From | Result | Objects read back | Listings | Checks of shares | Uploads finished afterwards | First starts killed | Load's writes, acknowledged and failed | Load's reads, right and failed |
|---|---|---|---|---|---|---|---|---|
| 0.1, first run | **Failed**, and stopped | | | | | | | |
| 0.2, first run | **Failed**, and stopped | | | | | | | |
| 0.1, second run | Held | 1,264 | 21 | 24 | 3 | 9 | 372, 4 | 374, 1 |
| 0.2, second run | Held | 1,257 | 21 | 24 | 3 | 11 | 362, 0 | 362, 0 |
| 0.3 | Held | 1,889 | 24 | 33 | 3 | 13 | 843, 14 | 844, 10 |
| 0.1, by 0.2 and 0.3 | Held | 4,056 | 60 | 81 | 9 | 12 | 1,165, 7 | 1,162, 9 |

## Runs on an earlier build

These ran on 082ebb9, and say nothing certain about this build. Listed are those for promises that this check covered less well.

| Run | Result | Counts |
|---|---|---|
| `growth` | Held | 36,845 requests; five got 503, in buckets that raced with their own deletion |
| `lab-peak` | Held | 36 laptops, 10,784 requests, 99.96% on time |
| `lab-repair` | Held | 27 laptops, 12,179 requests, 99.99% on time |
| `lab-metered` | Held; one half too busy for valid timings | 13.7 MB relayed, and none when metered |
| `x-night-30` | Held | 6,771 requests |
