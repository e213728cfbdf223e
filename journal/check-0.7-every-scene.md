Packages: check. Release: 0.7. Status: open.

# Every scene on the last build

All 115 scenes were played once on `b2745505`, after the fixes of [the last outside check](check-0.7-final.md), and shortened in the same way. Each had cores of its own, but builds and tests ran on others, and in the last minutes on some of theirs.
**103 held, 9 failed, and 3 gave no verdict.** One found two wrong answers. No verdict named a lost write.

Only the two fixes below have changed the product since.

| Scene | What was seen | Cause |
|---|---|---|
| `group` | A page of versions named none as the latest. A former manager's repeat got 403. | **Both are fixed:** [the first](bug-no-latest-version.md), [the second](bug-former-manager-repeats.md). |
| `lab-full-disk` | One partition's six seats had the same records, and none served, for about six minutes. I ended the run. | **Open.** It began after the scene had moved four laptops' folders to new disks within eight seconds, and each had taken its index for a copy. The scene held on `96f4b8e7`. I did not find out whether a later change or the timing differs. |
| `rows` | One large object had five of its rows. | Not traced. The scene held on `0c706d3d`. |
| `own-quota` | No write was refused before the scene ended, with 381 MB taken of a quota of 300. | Not traced. It failed alike once before, and held once. |
| `copies`, `roster`, `hung-storm`, `no-snapshots`, `overload` | The seats did not all agree at one look within 60 s. | Not settled. Each had one core, which was saturated in all but `overload`. |
| `successor` | Deleted blocks went late. | As in the earlier check |
| `two-images` | A partition stayed stuck, and the scene passed its 14 minutes. | As in the earlier check |
| `spreading` | It had reached 27 homes when its 14 minutes were over. | Two cores are too few. |

## Every run

| Scene | Cores (saturated) | Flags | Requests | Result |
|---|---|---|---|---|
| `access` | 2 (36%) | `-pauses 3 -seconds 60 -hasty` | 7,294 | Held |
| `access-upgrade` | 2 (20%) | `-pauses 3 -seconds 60 -hasty` | 8,067 | Held |
| `ages` | 1 (65%) | `-pauses 5 -seconds 60 -hasty` | 1,877 | Held |
| `amnesia` | 1 (57%) | `-pauses 5 -seconds 60 -hasty` | 2,016 | Held |
| `asleep` | 1 (43%) | `-pauses 5 -seconds 60 -hasty` | 3,468 | Held |
| `bare-majority` | 3 (71%) | `-pauses 3 -seconds 60 -hasty` | 5,177 | Held |
| `brim` | 2 (39%) | `-pauses 3 -seconds 60 -hasty` | 3,118 | Held |
| `calm` | 2 (41%) | `-pauses 3 -seconds 60 -hasty` | 3,569 | Held |
| `calm-versions` | 2 (88%) | `-pauses 3 -seconds 60 -hasty` | 5,537 | Held |
| `churn` | 3 (22%) | `-pauses 3 -seconds 60 -hasty` | 20,584 | Held |
| `copies` | 1 (92%) | `-pauses 5 -seconds 60 -hasty` | 1,701 | **Failed** P35 |
| `crowds` | 2 (12%) | `-pauses 3 -seconds 60 -hasty` | 614 | Held |
| `dark-homes` | 1 (62%) | `-pauses 5 -seconds 60 -hasty` | 5,904 | Held |
| `dead-disk` | 2 (70%) | `-pauses 3 -seconds 60 -hasty` | 5,704 | Held |
| `duels` | 1 (74%) | `-pauses 5 -seconds 60 -hasty` | 8,189 | Held |
| `evenings` | 1 (90%) | `-pauses 5 -seconds 60 -hasty` | 2,251 | Held |
| `farewell` | 2 (26%) | `-pauses 3 -seconds 60 -hasty` | 1,333 | Held |
| `forks` | 1 (39%) | `-pauses 5 -seconds 60 -hasty` | 1,356 | Held |
| `forks-three` | 1 (30%) | `-pauses 5 -seconds 60 -hasty` | 1,909 | Held |
| `full` | 1 (79%) | `-pauses 5 -seconds 60 -hasty` | 5,533 | Held |
| `full-disk` | 2 (74%) | `-pauses 3 -seconds 60 -hasty` | 6,612 | Held |
| `grants` | 1 (95%) | `-pauses 5 -seconds 60 -hasty` | 2,707 | Held |
| `group` | 2 (25%) | `-pauses 3 -seconds 60` | 10,246 | **Failed** P23, P82 |
| `growth` | 4 (18%) | `-pauses 3 -seconds 60 -hasty -homes 20` | 12,005 | Held |
| `habits` | 3 (50%) | `-pauses 3 -seconds 60 -hasty` | 7,846 | Held |
| `half-written` | 1 (39%) | `-pauses 5 -seconds 60 -hasty` | 4,974 | Held |
| `holiday` | 3 (23%) | `-pauses 3 -seconds 60 -hasty` | 4,778 | Held |
| `huge` | 1 (89%) | `-pauses 5 -seconds 60 -hasty` | 5,451 | Held |
| `hung-disk` | 2 (57%) | `-pauses 3 -seconds 60 -hasty` | 5,597 | Held |
| `hung-journals` | 1 (87%) | `-pauses 5 -seconds 60 -hasty` | 2,720 | Held |
| `hung-storm` | 1 (88%) | `-pauses 5 -seconds 60 -hasty` | 2,513 | **Failed** P35 |
| `images` | 1 (76%) | `-pauses 5 -seconds 60 -hasty` | 1,624 | Held |
| `impatient` | 1 (58%) | `-pauses 5 -seconds 60 -hasty` | 1,640 | Held |
| `lab-album` | 2 (30%) | `-pauses 3 -seconds 75` | 3,377 | Held |
| `lab-attack` | 2 (31%) | `-pauses 3 -seconds 75` | 2,144 | Held |
| `lab-bad-night` | 4 (3%) | `-pauses 3 -seconds 75 -lab --scale 0.4` | 4,069 | Held |
| `lab-bedtime` | 2 (26%) | `-pauses 3 -seconds 75` | 1,648 | Held |
| `lab-buckets` | 2 (21%) | `-pauses 3 -seconds 75` | 1,573 | Held |
| `lab-conditions` | 2 (18%) | `-pauses 3 -seconds 75` | 1,614 | Held |
| `lab-copies-asleep` | 2 (44%) | `-pauses 3 -seconds 75` | 1,557 | Held |
| `lab-dark-home` | 2 (14%) | `-pauses 3 -seconds 75` | 1,579 | Held |
| `lab-dead-disk` | 2 (22%) | `-pauses 3 -seconds 75` | 2,119 | Held |
| `lab-empty-disk` | 2 (43%) | `-pauses 3 -seconds 75` | 1,357 | Held |
| `lab-flaky-disk` | 2 (24%) | `-pauses 3 -seconds 75` | 3,352 | Held |
| `lab-full-disk` | 2 (46%) | `-pauses 3 -seconds 75` |  | **No verdict** |
| `lab-garbled-disk` | 2 (23%) | `-pauses 3 -seconds 75` | 2,100 | Held |
| `lab-hung-disk` | 3 (1%) | `-pauses 2` | 5,001 | Held |
| `lab-long-night` | 4 (1%) | `-pauses 3 -seconds 75 -lab --scale 0.4` | 4,604 | Held |
| `lab-night` | 4 (7%) | `-pauses 3 -seconds 75 -lab --scale 0.4` | 1,341 | Held |
| `lab-old-disk` | 2 (29%) | `-pauses 3 -seconds 75` | 1,360 | Held |
| `lab-one-home` | 2 (23%) | `-pauses 3 -seconds 75` | 1,558 | Held |
| `lab-power-cut` | 2 (30%) | `-pauses 3 -seconds 75` | 1,975 | Held |
| `lab-read-only-disk` | 2 (25%) | `-pauses 3 -seconds 75` | 2,138 | Held |
| `lab-repeats` | 2 (20%) | `-pauses 3 -seconds 75` | 1,949 | Held |
| `lab-sick-disk` | 2 (23%) | `-pauses 3 -seconds 75` | 1,494 | Held |
| `lab-sound-disk` | 2 (18%) | `-pauses 3 -seconds 75` | 1,780 | Held |
| `lab-spares` | 2 (18%) | `-pauses 3 -seconds 75` | 2,743 | Held |
| `lab-storm` | 2 (29%) | `-pauses 3 -seconds 75` | 1,473 | Held |
| `lab-tangle` | 2 (25%) | `-pauses 3 -seconds 75` | 3,930 | Held |
| `lab-upgrade` | 2 (24%) | `-pauses 3 -seconds 75` | 1,649 | Held |
| `lacking` | 2 (10%) | `-pauses 3 -seconds 60 -hasty` | 3,627 | Held |
| `last-laptop` | 1 (7%) | `-pauses 5 -seconds 60 -hasty` | 2,999 | Held |
| `late-repeats` | 1 (92%) | `-pauses 5 -seconds 60 -hasty` | 5,963 | Held |
| `left-behind` | 2 (29%) | `-pauses 3 -seconds 60 -hasty` | 13,415 | Held |
| `lending` | 1 (67%) | `-pauses 5 -seconds 60 -hasty` | 6,044 | Held |
| `limits` | 1 (86%) | `-pauses 5 -seconds 60 -hasty` | 280 | Held |
| `log-names` | 1 (67%) | `-pauses 5 -seconds 60 -hasty` | 288 | Held |
| `lost-restart` | 1 (80%) | `-pauses 5 -seconds 60 -hasty` | 7,377 | Held |
| `meeting` | 2 (24%) | `-pauses 3 -seconds 60 -hasty` | 1,306 | Held |
| `months` | 3 (6%) | `-pauses 3 -seconds 60 -hasty` | 10,012 | Held |
| `months-small` | 2 (6%) | `-pauses 3 -seconds 60 -hasty` | 9,833 | Held |
| `night` | 4 (18%) | `-pauses 3 -seconds 60 -hasty` | 9,874 | Held |
| `night-loss` | 1 (62%) | `-pauses 5 -seconds 60 -hasty` | 616 | Held |
| `night-owls` | 3 (33%) | `-pauses 3 -seconds 60 -hasty` | 10,323 | Held |
| `no-snapshots` | 1 (95%) | `-pauses 5 -seconds 60 -hasty` | 2,227 | **Failed** P35 |
| `old-backup` | 3 (8%) | `-pauses 3 -seconds 60 -hasty` | 17,089 | Held |
| `old-disks` | 2 (65%) | `-pauses 3 -seconds 60 -hasty` | 11,274 | Held |
| `overload` | 1 (30%) | `-pauses 5 -seconds 60 -hasty` | 2,376 | **Failed** P35 |
| `own-quota` | 2 (17%) | `-pauses 3 -seconds 60 -hasty` | 6,834 | **Failed** P41, P42 |
| `parked` | 3 (44%) | `-pauses 3 -seconds 60 -hasty` | 4,584 | Held |
| `patchwork` | 1 (87%) | `-pauses 5 -seconds 60 -hasty` | 2,125 | Held |
| `patchwork-three` | 1 (62%) | `-pauses 5 -seconds 60 -hasty` | 4,170 | Held |
| `power-cuts` | 2 (41%) | `-pauses 3 -seconds 60 -hasty` | 6,374 | Held |
| `quota` | 1 (77%) | `-pauses 5 -seconds 60 -hasty` | 4,485 | Held |
| `races` | 1 (86%) | `-pauses 5 -seconds 60 -hasty` | 1,873 | Held |
| `repeats` | 1 (89%) | `-pauses 5 -seconds 60 -hasty` | 4,490 | Held |
| `retire` | 1 (88%) | `-pauses 5 -seconds 60 -hasty` | 5,039 | Held |
| `rise` | 2 (49%) | `-pauses 3 -seconds 60 -hasty` | 4,763 | Held |
| `rising-rows` | 3 (41%) | `-pauses 3 -seconds 60 -hasty` | 5,988 | Held |
| `roster` | 1 (94%) | `-pauses 5 -seconds 60 -hasty` | 3,487 | **Failed** P35 |
| `rotten-disk` | 2 (72%) | `-pauses 3 -seconds 60 -hasty` | 6,169 | Held |
| `rows` | 3 (31%) | `-pauses 3 -seconds 60 -hasty` | 4,187 | **Failed** P138 |
| `rules` | 1 (43%) | `-pauses 5 -seconds 60 -hasty` | 2,145 | Held |
| `spread` | 4 (62%) | `-pauses 3 -seconds 60 -hasty` | 3,598 | Held |
| `spreading` | 2 (98%) | `-pauses 3 -seconds 60 -hasty` |  | **No verdict** |
| `stalls` | 1 (86%) | `-pauses 5 -seconds 60 -hasty` | 2,369 | Held |
| `storm` | 1 (92%) | `-pauses 5 -seconds 60 -hasty` | 1,590 | Held |
| `stormy-repeats` | 1 (79%) | `-pauses 5 -seconds 60 -hasty` | 2,096 | Held |
| `straddle` | 1 (96%) | `-pauses 5 -seconds 60 -hasty` | 2,365 | Held |
| `successor` | 2 (10%) | `-pauses 3 -seconds 60` | 11,757 | **Failed** P12 |
| `swaps` | 1 (90%) | `-pauses 5 -seconds 60 -hasty` | 3,290 | Held |
| `switch-off` | 2 (76%) | `-pauses 3 -seconds 60 -hasty` | 19,016 | Held |
| `third-home-lost` | 2 (0%) | `-pauses 3 -seconds 60 -hasty` | 1,754 | Held |
| `town` | 6 (28%) | `-pauses 5 -seconds 60` | 5,815 | Held |
| `turnover` | 2 (70%) | `-pauses 3 -seconds 60 -hasty` | 10,653 | Held |
| `two-images` | 2 (3%) | `-pauses 3 -seconds 60 -hasty` |  | **No verdict** |
| `two-of-three` | 1 (56%) | `-pauses 5 -seconds 60 -hasty` | 6,719 | Held |
| `undo` | 1 (85%) | `-pauses 5 -seconds 60 -hasty` | 2,735 | Held |
| `undo-versions` | 1 (77%) | `-pauses 5 -seconds 60 -hasty` | 5,484 | Held |
| `upgrade` | 1 (87%) | `-pauses 5 -seconds 60 -hasty` | 3,802 | Held |
| `versions` | 2 (27%) | `-pauses 3 -seconds 60` | 4,811 | Held |
| `voted` | 2 (85%) | `-pauses 3 -seconds 60 -hasty` | 18,076 | Held |
| `wide-months` | 2 (52%) | `-pauses 3 -seconds 60 -hasty` | 5,475 | Held |
| `wide-storm` | 1 (90%) | `-pauses 5 -seconds 60 -hasty` | 2,232 | Held |
| `wide-three` | 1 (76%) | `-pauses 5 -seconds 60 -hasty` | 3,635 | Held |
