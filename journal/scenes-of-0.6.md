Packages: check. Release: 0.6. Status: replaced by [the check of 0.7](outside-check-of-0.7.md).

# The scenes and scripts, on 0.6

Up to eight scenes ran at once on eight or nine cores, with `-pauses 3` or 4. The cores were saturated for much of the time. Each ran on the newest commit of its hour, so only [the last runs](#the-last-runs) check the final code.

The checker first lost the excuses that no promise gives, and gained `null` versions, tags, pages of versions and five scenes. A model tester read those changes, and found two new excuses too broad, which were narrowed.
On 0.5, `calm-versions` refuses 121 requests with no fault. The judges found no wrong answer in that one run.

## Runs that held

| Commit | Scenes, each with its seed |
|---|---|
| 219c838f | `limits` 302, `calm` 301, `log-names` 306, `half-written` 307, `night-loss` 308, `hung-disk` 311, `lending` 304, `power-cuts` 309, `last-laptop` 305, `asleep` 310, `rules` 2, `copies` 303, `dead-disk` 312, `full-disk` 313, `rotten-disk` 314, `undo-versions` 2, `rise` 2, `full` 315, `overload` 316, `duels` 317, `keepers-word` 320, `swaps` 318, `crowds` 319, `undo` 321, `impatient` 325, `successor` 322, `lacking` 2, `months` 328, `straddle` 327, `storm` 323, `races` 324, `grants` 326, `months-small` 329, `old-backup` 330, `patchwork-three` 349 |
| 60529728 | `amnesia` 332, `old-disks` 331, `dark-homes` 333, `retire` 334, `roster` 335, `turnover` 336 |
| 44c332d4 | `hung-journals` 338, `no-snapshots` 339, `ages` 341, `images` 343, `quota` 337, `habits` 344, `wide-storm` 345 |
| 56cc9ae0 | `calm-versions` 6, `wide-months` 346, `keepers-word` 9, `wide-three` 347, `power-cuts` 10, `evenings` 350, `lost-restart` 354, `hung-storm` 353, `parked` 351, `night-owls` 352 |
| ebdd3592 | `spread` 3, `upgrade` 3, `parity` 3 |

## Runs that did not

| Scene, seed | Commit | What happened | Verdict |
|---|---|---|---|
| `patchwork-three` 349 | 56cc9ae0 | Three partitions stopped for good. | Probably [unaware-sleeper](bug-unaware-sleeper.md) |
| `voted` 8 | 56cc9ae0 | A DELETE got 503 as its lock ended. | [delete-as-lock-ends](bug-delete-as-lock-ends.md) |
| `night` 355 | 56cc9ae0 | Deleted blocks stayed. | [late-collection](bug-late-collection.md) |
| `versions` 7, `patchwork` 348 | 56cc9ae0 | Each partition's seats agreed within 13 s, but never all at one look. | Not traced. Epochs end every few seconds there. |
| `churn` 340 | 44c332d4 | The same, within 19 s. A retirement was still moving blocks after 300 s. | Not traced |
| `huge` 342 | 44c332d4 | The checker read generation 0 between two epochs, and then waited 40 s in vain. | The reading is mended. |
| `versions` 5, `calm-versions` 1, `lacking` 2 | 219c838f | A 400 for a date that had passed; a 405 for a marker; too few seats left on | The checker's own faults, mended |

## The last runs

On 5d910131, two ran at once on four busy cores with `-pauses 3`. On later commits, up to 22 ran at once on 23 cores with `-pauses 4`, beside other tests. Those cores were saturated.
After a0ca2ee1 the product had four small fixes: of a slow clock's backups, `rescue read`, `retire`, and a repeated Complete's version ID.

| Commit | Scenes that held, each with its seed |
|---|---|
| 5d910131 | `versions` 7, `patchwork-three` 349, `stalls` 356, `patchwork` 348 |
| a0ca2ee1 | `hung-storm` 353, `upgrade` 3, `wide-storm` 345, `parked` 351, `lost-restart` 354, `storm` 323, `races` 324, `amnesia` 332, `roster` 335, `grants` 326, `retire` 334, `old-disks` 331, `dark-homes` 333, `night-owls` 352, `turnover` 336, `quota` 337, `night` 355, `patchwork` 348, `evenings` 350, `last-laptop` 305, `wide-three` 347, `patchwork-three` 349, `straddle` 327, `images` 343, `months-small` 329, `months` 328, `town` 358, `growth` 357, `calm-versions` 6, `parity` 3, `undo-versions` 2, `swaps` 318, `spread` 3, `undo` 321, `full` 315, `power-cuts` 10, `limits` 302, `lending` 304, `impatient` 325, `half-written` 307, `hung-journals` 338, `log-names` 306, `full-disk` 313, `asleep` 310, `dead-disk` 312, `night-loss` 308, `duels` 317, `rules` 2, `voted` 8, `lacking` 2, `calm` 301, `crowds` 319, `rotten-disk` 314, `hung-disk` 311, `keepers-word` 9, `copies` 303 |
| 926a9801 | `rise` 2, `overload` 316, `ages` 341, `no-snapshots` 339, `wide-months` 346, `huge` 342, `versions` 7 |

| Scene, seed | Commit | What it broke, or why it ended | The checker's timers were late by up to, ms |
|---|---|---|---|
| `huge` 342 | 5d910131 | cannot go on: not within 40 s: 35 generations pass | 216 |
| `voted` 8 | 5d910131 | P23 a reply is true in itself (once) | 410 |
| `growth` 357 | 5d910131 | P39 growing fails no request (14 times) | 964 |
| `churn` 340 | 5d910131 | P15 a laptop can retire (once) | 516 |
| `wide-months` 346 | a0ca2ee1 | P35 seats agree within 60 s (once) | 1,965 |
| `versions` 7 | a0ca2ee1 | P35 seats agree within 60 s (once) | 1,204 |
| `copies` 303 | a0ca2ee1 | P35 seats agree within 60 s (once) | 3,447 |
| `old-backup` 330 | a0ca2ee1 | P35 seats agree within 60 s (once) | 1,210 |
| `stalls` 356 | a0ca2ee1 | P35 seats agree within 60 s (once) | 1,006 |
| `no-snapshots` 339 | a0ca2ee1 | P35 seats agree within 60 s (once) | 1,728 |
| `habits` 344 | a0ca2ee1 | P35 seats agree within 60 s (once) | 1,922 |
| `ages` 341 | a0ca2ee1 | cannot go on: not within 20 s: 35 generations pass; P2 P24 a saved object is never a 404 (once); P35 seats agree within 60 s (once) | 1,268 |
| `successor` 322 | a0ca2ee1 | P35 seats agree within 60 s (once) | 2,053 |
| `huge` 342 | a0ca2ee1 | cannot go on: not within 40 s: 35 generations pass; P35 seats agree within 60 s (once) | 1,180 |
| `overload` 316 | a0ca2ee1 | P35 seats agree within 60 s (once) | 763 |
| `churn` 340 | a0ca2ee1 | P15 a laptop can retire (once); P26 a request without progress gets 503 after 45 s (300 times); P35 seats agree within 60 s (once) | 1,318 |
| `rise` 2 | a0ca2ee1 | P72 the level rises once the laptops support it (once) | 961 |
| `churn` 340 | 926a9801 | The checker crashed | |

On 5d910131, `voted` found [half-deleted-version](bug-half-deleted-version.md), and `growth` met [growth-refuses-a-write](bug-growth-refuses-a-write.md). `churn` ran `retire` before its laptop had started, which is mended in the scene. `huge` was not traced.
The failures on a0ca2ee1 came together in the busiest minutes, and were not traced. To rule load in or out, those scenes were played again with the same seeds, about eight at once on 29 cores, and `copies` by itself on three. The tables have each repeat that had ended.
`ages` is read in [the last check](last-check-of-0.6.md#scenes-and-other-testers). In `rise` the level had risen just after the scene's 180 s. `churn`'s 300 late requests were one batch, which took 70 s.
On 926a9801 both of `churn`'s laptops retired, and the checker then crashed, as its night expected three sleepers. That is mended.

## The scripts of the known bugs

All 86 scripts of the bugs of 0.5 ran once on a0ca2ee1, without their controls, and 84 passed. `s3fs_append_during_restart` uses a mount that the manual no longer advises, and `idle_open_laptop_sends_more` shows an open bug.

On 5d910131, with fewer cores, 77 had passed. Those two and two more showed their bugs: `abandoned_uploads_hold_the_line` and `usage_omits_old_guest_objects`. `restore_as_skips_keys` and `stop_misses_starting_node` failed in their set-up.
`delete_bucket_never_ends`, `second_version_too_large` and `mended_seat_stops_bucket` had not ended after ten minutes.

## The lab's power cut

`keyroute-lab run workloads/power-cut.json --scale 0.04 --duration 120s` ran once on a0ca2ee1, and was valid. Its audit read 978 keys back, and its 12,996 observations had no violation.
Only 65% of requests were on time, and 1,408 were refused for lack of seats. There was no such run of 0.5 to compare with. At its end, 575 of 1,348 blocks were in two homes.
