Packages: check. Release: 0.4. Status: replaced by [the check of 0.7](outside-check-of-0.7.md).

# Every promise and upgrade, checked from outside

Two model testers who had not written the code played commit a068ad8 on real processes. These are their own accounts, so "I" is the tester. The bugs that they name were found here, and
[their entries](bugs.md) say what became of them. P1 to P65 number the promises of the brief and of the manual of 0.3. The scripts and checkers are not in the repository.

## The promises

Up to four runs shared five cores, which were mostly saturated. Timers were shortened by their settings. Every record of requests and replies was judged by two checkers that share no code with the product or with each other.
The tester wrote the second, which caught 9 of 9 planted violations. Counts are sums over the 37 records unless a run is named.

| Promise | Result |
|---|---|
| P1 | held. 3,609 new blocks were on two homes' disks as of their acknowledgement; `power-cuts`: 16 cuts on ext4 that lost what was not synced, 10,432 writes |
| P2 | held in all 37 records (115,565 acknowledged writes, 41,655 keys read back, 24 laptops destroyed). Broken after a rescue: **rescue-refuses-returning-writes** |
| P3 | held. 23,850 live blocks counted in three homes at the scenes' ends (but see `revokes` 47 below). The 15 s and 35 s were not timed |
| P4 | held. `dark-homes` twice (2 homes each, `repair_wait` 60 s), `revokes` 48 (5 laptops), `full`, `roster` |
| P5 | held. `asleep`: 170 writes with one home in reach, none accepted |
| P6 | held in all 37 records, by both judges; `amend` had 633 requests whose client hung up |
| P7 | held in all 37 records: no write that got 403, 501 or SlowDown was ever seen |
| P8 | held. 2,069 damaged or refused PUTs; none passed or showed. Signatures and `x-amz-checksum-` were not damaged |
| P9 | held. 461 racing buckets searched in full, 1,156 bucket deletions; `undo_nofault.py`: 0 lost in 20 rounds |
| P10 | held. `roster`: 1 recovery from the phrase, 1,034 keys read back |
| P11 | held. `upgrade` from cabdba9 under load: 12 nodes, 9,643 requests. Not from 0.1 or 0.2 |
| P12 | held for safety: 3.7 GB collected, and every live key and renamed copy read back. The time for disk to return was not checked: 4 generations after `long-reads` 104 of 520 deleted blocks were gone everywhere, but a visit takes at least 40 s whatever the timers say |
| P13 | held. `long-reads`: 20 of 20 reads of 26 MB, of objects over 2 generations old, lasted 0.9 generations (27 s) while the object was overwritten or deleted, hosts were killed, a laptop retired, and `collect_grace` was 1 s. None broke off. 159 generations' starts were checked against the scene's clock (a loose bound). A real day was not waited |
| P14 | held. 441 uploads judged across gateways, with repeated Completes. Expiry was not checked |
| P15 | held. `retire`: 2 laptops in a storm, killed midway and destroyed on its word, 68 blocks counted; 1 more in `long-reads`. `--no-retire` was not checked |
| P16 | held for expulsion: `roster` expelled 2 homes together; `revokes` 48 revoked 3, then 2. The handover was not checked |
| P17 | held in part. `readmitted_loses_all.py`: 10 of 10 objects after a readmission and a year of short weeks. Removal after six weeks was not checked |
| P18 | **broken: rescue-refuses-returning-writes** (2 of 2 runs; control held). Held in `rescue-return` (12 hidden writes), `split-rescue` 45 and 58 (544 and 264 writes through the cut-off side; rebooted or revoked, back one by one or in a storm) and `rescue-night` |
| P19 | held in all 37 records (1.57 million looks, by both judges; clocks up to 950 h apart). Broken after a rescue: **rescue-refuses-returning-writes** |
| P20 | held. 40,563 pages; the largest bucket had about a thousand names (`huge` was not run) |
| P21 | held. As P9, and ListBuckets in every record |
| P22 | held. 17,413 keys searched in full (8 in `amend` timed out, and were checked read by read); 61,121 looks also judged by contents, across self-copies |
| P23 | held in all 37 records: bytes, ETag, length and metadata of every reply. 3 reads broke off, and none passed for whole |
| P24 | held in all 37 records, with 5,245 answers of 503 |
| P25 | held in `asleep` (9 of 9 got 503 within 15 s). Broken when only a later part sleeps: **get-breaks-off** (200, and a broken connection after 20 s) |
| P26 | held in all 37 records: no late 503. PUTs that were moving took up to 108 s under overload, and succeeded |
| P27 | held in `ages` (generations of 1 s) and all other records. Broken after a rescue whose laptops returned: **rescue-refuses-returning-writes** |
| P28 | held in all 37 records: no other kind of failure; batches judged key by key |
| P29 | held. `backups`: 3 programs of 124 requests and 3 tries on 10 Mbit/s lines stored and restored 660 of 660 files through 397 SlowDowns; no begun answer was cut, and 815 HEADs, LISTs and DELETEs and 112 parts beside them were never refused. `overload`: 455 SlowDowns, none of a forbidden kind. The limit of 256 requests, and how quick a SlowDown is, were not checked |
| P30 | held in part. `limits.py`: key, metadata, batch and part number. Objects of 0 to 26 MB. Not checked: 2 GB, 5 GiB and the named clients |
| P31 | held in all 37 records (833 fault events). `calm`: none of 4,712 requests failed |
| P32 | held. `amnesia` (11 old disks), `patchwork` (8), `ages`, `evenings` (1 empty). `reboots` made 20 reboots in all with `split-rescue`, but its step that restores an index image never came up |
| P33 | held. `hung-disk`, `full-disk`, `rotten-disk`: none of 20,530 requests failed; `status` named the hung disk. `dead-disk` and `doctor` were not run |
| P34 | held for blocks and index: `rotten-disk`, 9,154 requests. The roster's rot was not checked |
| P35 | held. 50 recoveries timed: service within 10 s, and seats agreed within 30 s; `night-loss` too. No partition was parked in my runs |
| P36 | not checked. `night-owls` (12 homes, 2 never sleep) gave no wrong answer, but it does not demand service at night, and 548 requests got 503 as lids closed within a minute and the last went to bed |
| P37 | held for naps of a minute or two: `asleep`, 840 copies stayed put. Hours and days were not played |
| P38 | not checked: it needs shaped lines and idle cores |
| P39 | held in part. `growth` from 3 to 10 homes: none of 10,540 requests failed. Fifty needs more cores |
| P40 | not checked: 1,500 requests/s needs about 70 cores |
| P41 | held. `full`: 630 answers of 507, then the largest home was lost and all was repaired. The percentages were not checked |
| P42 | held. `quota`: 507s harmed nothing, and 25 of 25 writes passed a minute after deleting. The allowance for restic was not checked |
| P43 | held in part. `patchwork` deleted or put back `spares/`, `repair/` and catalogues 8 times. Their part in quotas was not checked |
| P44 | held. 219,156 files on hosts searched for names, metadata and contents |
| P45 | held. 527 logs searched for names and the S3 secret. The phrase was not searched for |
| P46 | held. Every record has a read-only guest; `grants`: 8 grants ended, 32 of 32 requests refused at once; `limits.py` for limited keys |
| P47 | held. `roster`: 19 of 19 requests refused from 10 s after. That a thief cannot decrypt later writes was not checked |
| P48 | not checked: it needs an altered program, and I did not run the lab's `spoof` |
| P49 | held in part. The lab's `key-flood` at scale 0.15: 2,048 of 2,048 requests on time. Hostile roots and hosts were not run |
| P50 | held in part. The same lab run: 24 laptops and 16 gateways behind emulated NATs served everything |
| P51 | not checked: it needs altered programs |
| P52 | held in part. `expelled_votes.py`: three expelled members' votes did nothing. The rest was not checked |
| P53 | held in part. `limits.py`: no key, no token, links of 7 and 8 days. TLS and clocks were not checked |
| P54 | held. `status` compared with the disks 32 times, and a bad setting was named. It said truly that only two homes were left in `revokes` 47. It shows nothing of rescue-refuses-returning-writes. `doctor` was not run |
| P55 | held. `file` says statically linked, with a Go build id |
| P56 | held for placement and repair: 23,850 blocks, 98,281 epochs' homes. 4 TB only in the lab's model (6.3 h), which is no real run |
| P57 | held in part. `crowd`: a real roster of 4,000 members and 180 TB of offered disk, on 45 running laptops in 40 homes: none of 1,321 requests failed without faults, and 3,463 were all right through a storm of 68 fault events. Surrounding a home: the lab's `key-flood` on real processes at scale 0.15 (24 laptops), 2,048 of 2,048 requests on time, though no call was routed over the trees. Routing over trees only in the product's simulator, with 100 hosts: 100% delivered in 1.84 hops, with and without the flood. **Not shown: 600 laptops, or 180 TB really stored.** 600 real processes (`full-size`) saturated five cores and did not form a mesh in 250 s; the simulator with 600 did not end in 7 minutes |
| P58 | held in part. `grants`: two devices changed two guests' grants at once, 4 times. Codes and former guests' keys were not checked |
| P59 | held in part. `revoked_votes.py`; `invitation_twice.py` (0 of 8 shut out). The rest was not checked |
| P60 | not checked: it needs a plan forged by an altered program |
| P61 | held. Writes flowed 2.3 to 6.1 s after power cuts, and within 10 s after storms with cuts, on saturated cores |
| P62 | not checked: it needs shaped lines and systemd |
| P63 | not checked directly: proofs cannot be seen from outside. Read `repair/handoff.go`, and found no hole; no live block was ever lost (P3) |
| P64 | **broken: get-breaks-off** (3 of 3 runs; control held). Scripts, CORS enforcement, checksums and the 2 minutes were not checked |
| P65 | not checked directly: calls cannot be seen from outside. With 1% and 30% packet loss (`storm -lag`, `amend`) no write took effect twice |

### Scenes

| Scene | First checker | Second | Requests | Acknowledged writes | Faults | Looks judged | Cores busy |
|---|---|---|---|---|---|---|---|
| `-seed 11 -seconds 90 -wide -abandon -lag storm` | held | held | 5642 | 2579 | 40 | 18886 | 80% |
| `-seed 12 -seconds 90 -wide power-cuts` | held | held | 24012 | 10432 | 18 | 205909 | 89% |
| `-seed 13 overload` | held | held | 6007 | 1705 | 0 | 21490 | 78% |
| `-seed 7 rescue-return` | held | held | 20590 | 5706 | 11 | 125275 | 91% |
| `-seed 41 long-reads` | held | held | 9275 | 2978 | 16 | 40221 | 95% |
| `-seed 45 split-rescue` | held | held | 5981 | 3415 | 25 | 7687 | 94% |
| `-seed 42 -seconds 120 -lag amend` | held | held | 6559 | 1095 | 54 | 6676 | 99% |
| `-seed 43 backups` | held | held | 4396 | 1200 | 0 | 5748 | 94% |
| `-seed 44 -seconds 150 reboots` | held | held | 6411 | 2255 | 40 | 21827 | 95% |
| `-seed 46 revokes` | BROKEN | held | 24093 | 7677 | 11 | 132654 | 95% |
| `-seed 58 split-rescue` | held | held | 5277 | 2918 | 14 | 7092 | 94% |
| `-seed 14 rescue-night` | held | held | 923 | 298 | 33 | 2232 | 92% |
| `-seed 15 -seconds 90 patchwork` | held | held | 7326 | 2427 | 35 | 44147 | 89% |
| `-seed 16 roster` | held | held | 18654 | 5334 | 30 | 94019 | 93% |
| `-seed 17 -seconds 90 -wide retire` | held | held | 17774 | 7650 | 37 | 138367 | 95% |
| `-seed 18 asleep` | held | held | 6927 | 1801 | 24 | 26924 | 95% |
| `-seed 19 -seconds 90 ages` | held | held | 4562 | 1645 | 40 | 12719 | 94% |
| `-seed 20 -seconds 90 evenings` | held | held | 6745 | 1870 | 32 | 33249 | 98% |
| `-seed 21 -seconds 90 upgrade` | held | held | 9643 | 4121 | 25 | 74575 | 98% |
| `-seed 47 revokes` | BROKEN | held | 6557 | 2206 | 23 | 22824 | 98% |
| `-seed 22 full` | held | held | 9379 | 2013 | 11 | 43028 | 98% |
| `-seed 23 -seconds 90 quota` | held | held | 4112 | 1379 | 19 | 15047 | 98% |
| `-seed 24 rotten-disk` | held | held | 9154 | 4857 | 1 | 23703 | 99% |
| `-seed 25 hung-disk` | held | held | 5783 | 2729 | 1 | 14846 | 100% |
| `-seed 27 -seconds 90 straddle` | held | held | 14538 | 4102 | 16 | 74966 | 97% |
| `-seed 26 dark-homes` | held | held | 12071 | 3036 | 36 | 59566 | 98% |
| `-seed 26 dark-homes` | held | held | 6078 | 1484 | 32 | 24804 | 98% |
| `-seed 28 -seconds 60 grants` | held | held | 9820 | 2565 | 16 | 45516 | 93% |
| `-seed 33 night-loss` | held | held | 616 | 297 | 6 | 1124 | 89% |
| `-seed 48 revokes` | held | held | 10126 | 3520 | 19 | 39217 | 88% |
| `-seed 38 -seconds 30 night-owls` | held | held | 7305 | 3197 | 18 | 30781 | 88% |
| `-seed 39 -homes 10 growth` | held | held | 11683 | 3515 | 7 | 48444 | 91% |
| `-seed 35 -seconds 60 calm` | held | held | 6081 | 3185 | 0 | 46183 | 91% |
| `-seed 32 -seconds 60 amnesia` | held | held | 3695 | 1159 | 45 | 12576 | 92% |
| `-seed 36 full-disk` | held | held | 10951 | 6051 | 1 | 25855 | 97% |
| `-seed 37 -seconds 50 races` | held | held | 7837 | 2092 | 29 | 2877 | 79% |
| `-seed 57 -seconds 60 crowd` | held | held | 3463 | 1072 | 68 | 14157 | 84% |
| `-seed 60 -seconds 40 full-size` | not played | - |  |  | 0 |  | 100% |

- Both failures of `revokes` were my scene's. In 46 it waited for "Nothing to repair" while its load went on writing, and `status` never said so in 200 s (a lead: on saturated cores it always had some blocks to copy). In 47 it revoked all but two homes, so no third copy could exist. 48 is the mended scene.
- `dark-homes` 26 was queued twice by mistake, and both wrote to one log.
- The first four scenes shared the machine's restart notes, which other namespaces' nodes can prune, so some kills may have counted as reboots. Later ones have their own.
- `split-rescue` judges reads only once the laptops are back. Queued and dropped for time: `lost-restart`, `turnover`, `churn`, `huge`.

### Scripts and the lab

| Run | Result |
|---|---|
| `limits.py`, `undo_nofault.py`, `revoked_votes.py`, `expelled_votes.py`, `invitation_twice.py`, `readmitted_loses_all.py` | all held |
| `rescue-refuses-returning-writes`, first two drafts (30 small records, unshaped line) | one stopped by me, as it rescued empty partitions for too long; one held, as the copy was done in time |
| the same, generation 8 s | exit 2: nothing was handed in within 96 s, on saturated cores |
| the same, final | BUG twice; control held once |
| `get-breaks-off`, drafts | BUG among 7 homes (defaults) and 6; 3 runs exited with 2 or were left so, as too few laptops stayed on for the index; one control among 6 homes broke off too, unexplained |
| the same, final | BUG once; control held once |
| lab `run key-flood.json --scale 0.15` | held; valid |
| lab `mesh key-flood` and `mesh steady`, 600 hosts (simulator) | both stopped at my limit of 420 s |
| the same, `--nodes 100` | both 100% delivered |
| lab `repair` (a model) | ran |
| `calm` 35 again | held by both judges, 8,930 requests (not in the sums) |

## Upgrades

Each line is one run, in a network namespace. "New" is a068ad8.

### Whole state, under load
Each release stores objects of 0 B to 5 MiB, odd names, metadata, copies, deletions, deleted and re-made buckets, finished, aborted and unfinished uploads (a guest's too), shares (read, write, ended, `--all`) and a link.
It admits a member, expels one, and revokes three own devices and a laptop. Four clients write and read during each upgrade. Nodes are stopped or killed one by one, and first starts are killed at random.
Afterwards: every byte, ETag, date, listing, upload, right and revocation is compared; `device rekey`; the old uploads are completed; `recover` on a new device, with one laptop killed.

| From | Order | Homes | Objects at the end | Reads compared | Writes acknowledged under load | First starts killed | Old and new uploads completed | Result |
|---|---|---|---|---|---|---|---|---|
| 8073cfd | random | 5 | 63 | 289 + 352 | 470 | 21 | 5 | whole |
| cabdba9, a bucket of 4,400 | laptops first | 4 | 4,465 | 727 + 244 | 312 | 20 | 5 | whole |
| 8073cfd, a12b2de, cabdba9 in turn | devices first | 5 | 140 | 1,126 + 1,183 | 1,580 | 91 | 13 | whole |
| a12b2de, collection every 20 s | all killed at once | 3 | 63 | 289 + 148 | 158 | 0 | 5 | whole |
| a12b2de, settled by hand | laptops first | 7 | 63 | 289 + 383 | 519 | 14 | 5 | whole |

Earlier attempts at three of these were stopped for faults of the harness.

### Rosters and shares
| Test | From | Counts | Result |
|---|---|---|---|
| Random votes; after each step the old and new programs read one roster | a12b2de x4, cabdba9 x2 | 200 steps | same members and homes |
| The same, then a real upgrade, and 130 s of 1 s weeks | 8073cfd, a12b2de, cabdba9 x2 | 110 steps; weeks 62 and 65 reached in the two that I read | no decision undone; every member's object readable |
| A final expulsion whose third voter keeps no home, and then rekeys or revokes | a12b2de x3 (one with devices first), cabdba9 | 4 runs | stays expelled |
| Random sharing, unsharing, `--all`, rekey, revoke, deleted buckets | cabdba9; a12b2de via cabdba9; 8073cfd | 285 steps, 3,224 keys compared | whole. One write by a reader was accepted, under 0.1 itself. |
| Codes and votes in flight, checksummed uploads, a non-UTF-8 key, CORS, a retirement under way | 8073cfd; cabdba9 | 2 runs | all finished under new |
| 14 devices of an unsettled member, 36 of a founder, 64 changes of terms, odd names | a12b2de | stopped after the upgrade, a recover and a rekey | all kept |
| Step 9: `recover` reaches only old nodes | cabdba9 | 19 objects | 10 got 503 with the right advice; all whole after `device revoke` |

### Faults
| Test | From | Result |
|---|---|---|
| One laptop every 50 s, 7 homes, generations of 4 s, writes on both sides | cabdba9 | 120 of 120 |
| Ten of 12 laptops asleep, then all killed and upgraded (it had not parked) | cabdba9 | 48 of 48 |
| Rescue under 0.3; the three lost laptops return upgraded | cabdba9 | 132 of 132; the 24 that only they had took about 4 minutes on a busy machine |
| Step 1: all founding laptops revoked under 0.3, upgraded last, switched off on "Nothing to repair" | cabdba9 x2 | 48 of 48; 40 of 40 |
| The same, with a rescue under new before they return | cabdba9 | 44 of 44, later writes kept |
| Step 7: 300 kB free on every laptop | cabdba9; a12b2de | 924 of 924 each. 0.3's file served in place, but three writes got 503 after a kill, until there was room. 0.2's waited for room. |
| Back to the old program and forward again | a12b2de; cabdba9 | 60 of 60 each; the old program harms nothing |
| One of three laptops lost and revoked under 0.3 | cabdba9 | **503 until a rescue**, then 72 of 72 |
| Three of four laptops restored from folders copied before the upgrade | cabdba9 | **old answers, 12 of 12 later objects lost** (`old-backup-unseen`) |
| A rescue under 0.2 | a12b2de | not run: 0.2 stopped serving during the set-up |
| All founding laptops revoked under 0.3, and off at the upgrade | cabdba9 x2 | **`status` says "Nothing to repair"** while they hold everything (`upgrade-nothing-to-repair`) |
