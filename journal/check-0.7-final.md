Packages: check, index, status. Release: 0.7. Status: current.

# The last outside check of 0.7

A model that had written none of the product played the scenes of [the checker](../check/README.md), and traced each miss.

**Result.** No run showed a lost write or a wrong answer. 104 of the 115 scenes were played, in 123 runs, and 98 of them held at least once.
One fault of `status` was found and fixed. Four scenes were out of date or wrong, and [were changed](changed-tests-0.7-check.md).
`two-images` and `successor` still fail, and some missed deadlines are not settled.

## Method, and what it cannot show

There were ten cores, and four more at the end, for an hour. All scenes as written take several times that. So most ran with 60 s of faults in place of 150, with longer pauses between requests, and without the wait for collection.
That wait is not idle: every partition that has records changes its epoch in each generation, which took 0.9 cores among seven laptops.

Each scene had its cores to itself, with two exceptions, both my mistakes. I moved the first runs of `old-disks` and `successor` to one shared core while they were still at work.
And for the first 35 minutes my own builds and tests were not held to their core, so they could disturb any scene.
Runs on `96f4b8e7` also have this check's fix of `status`.
The table gives the share of seconds in which a scene's cores were over 95% busy. A missed deadline on saturated cores shows little, but a wrong answer would count all the same.

## The misses

| Run | What was seen | Cause |
|---|---|---|
| `successor`, second run | `status --all` took 93 s. | **A fault of the product, now fixed.** A device read its last 128 writes again only in the original index, which was stuck. So after a restore `status` would run out of time until the node restarted, and never noticed that a successor's seats had gone back. It now asks the index that has the bucket, and took 8 s in the next run. |
| `successor`, from the second run on | Six deleted blocks were left 200 s after the 35th generation (P12). | **Late, and not lost space.** I blamed the two laptops that were destroyed and not revoked, but it failed alike once the scene revoked them. The last run watched for longer, with the same deadline, and they were gone after 234 s. Each visit to a partition waits for the stuck index, which probably lengthens a round beyond the scene's estimate. The deadline stays, so the scene still fails with odd seeds. |
| `old-disks` and `successor`, first runs | 138 third copies were late, and generations lagged. | The shared core. All copies came later, and neither showed on cores of their own. |
| `roster` | The recovered device answered 503. | It waited for `rescue proceed`, as the manual says. |
| `undo` | `undo` refused its time, and the judge named a 404 (P67). | The refusal is the manual's. The 404 came a second before the scene stopped, and the record lacks the next request of three gateways. So I take it for a false alarm, but cannot prove it. The checker now waits for such requests. |
| `two-images`, first two runs | Buckets refused for good, as devices had seen writes that no laptop had. | My first guess, of writes in flight, was wrong: a pause of 3 s changed nothing. A trace showed that a seat outside the quorum can lack records for seconds. So I take it that both seats which had them were put back, which is `several-old-disks`. No device objected once the scene waited for the third seat. |
| `two-images`, last run | Two partitions of 1,024 stayed stuck, with all laptops on. | **Open.** In the one that I looked at, all three seats had the same records, and `rescue` advised a successor. The manual warns keepers of that, and it looks like `two-emptied-disks`. I did not find why the other partitions went on. The scene has never held. |
| `lab-hung-disk`, first run | Four requests got 503 after 10 s (P33). | **Not settled.** With 60 s, the disk hangs 3 s after the lines are slowed, and requests already took 4 to 9 s. It held as written, on three cores, where one request took 14 s. |
| `night`, `months`, `old-backup`, `churn` | Seats did not all agree at one look within 60 s (P35). | **Not settled**, as the cores were saturated. In all but `night`, each partition had agreed by itself within 35 s, and epochs change every few seconds there. In `night` the busiest had not, but on four cores all agreed in 22 s. |
| `churn` | A laptop had not retired after 300 s (P15). | It was still making progress, in a storm on one saturated core. |
| `bare-majority` | One batch of 34 deletes got its 503 after 61 s (P26). | **Not settled.** One of its keys was contested, among 11 laptops on one saturated core. |
| `own-quota`, first run | A quota of 300 MB had taken 344 when the scene's 200 s ended (P42). | It filled slowly, on one core. The next 6 MB brought 507. It held on two cores. |
| `group`, first three runs | It stopped twice, and then every request got 403. | Two faults of the new scene. Then the founder was expelled before the founding was final, so the group lapsed. That is the roster's rule, but a manager is told only "you do not manage that group". The scene now demands that all is back after one more vote. |
| `switch-off`, first run | `status` had not let a revoked laptop go after 200 s. | That limit was my guess. Hosts look again after 1, 2, 4 and 8 minutes, so it is now ten. |

## Promises

These are new or changed since 0.5, and had no scene under faults and load.

| Promise | Now checked by |
|---|---|
| A group's buckets outlast new keys, a change of managers, the founder's expulsion and collection. A removed manager is refused. | `group` |
| A revoked laptop that "may be switched off" is no longer needed. An heir takes a vacant place. A monthly cap holds no repair up. | `switch-off` |
| Copies wait for a holiday only while a block has two. `status` does not hide them. | `holiday` |
| A device that the level has passed is refused, is told why, and can fetch its upgrade. | `left-behind` |
| Rows; reading ahead; the keys of a bucket that is shared with everyone | `rows`; the usual load, which replaces a film while it plays; `access` |
| A bucket sheds load. | No scene is sure to overload a bucket's seats. `overload` and `crowds` overload lines and gateways. |

Issues changed P4, P18 and P138. I found none that asks for these, which are weaker than at 0.5:

| Promise | What is weaker |
|---|---|
| P10 | The phrase alone is not always enough. Once two homes of under ten have been removed, every recovered device needs `rescue proceed`, for good. |
| P66 | One writer's wrong clock makes `undo` refuse most times, until it is given one from `history`. |
| P104 | A bucket's `history` leaves out objects that were added over 30 days ago. |
| P129 | After any removal in the cooperative, guests' writes to a bucket that is shared with everyone wait for its owner. |
| P150 | A member's device that the level has passed is refused. It used to go on. The issue of this check expects that. |

P4's wait of 14 days was allowed only with a model that shows no greater chance of loss. The model shows a greater one than without the wait.

## Upgrades

| What | How | Result |
|---|---|---|
| Data of `8073cfd`, `a12b2de`, `cabdba9`, `8f9785b`, `c97d9b1d` and `332580fa` opens whole | `TestAnInterruptedUpgradeLosesNothing` on `30c8ca12`, which builds each, and cuts the power during each first start | Passed for all six |
| The same, under load | `upgrade` | Held from `8073cfd` and from `332580fa`. The other four were not played so. |
| The real 0.6 upgrades by vote under load, and across the rise | `TestACooperativeOfTheLastReleaseUpgradesUnderLoad` on `30c8ca12`; `left-behind`, `rise` | Passed, with no failure in 1,413 requests; held |
| A device of 0.6 is refused, gets no wrong answer, and can fetch the upgrade | `left-behind`. The roster has a group with two terms, a mandate, a deputy, an order and an absence. A laptop and a gateway sleep through it all, and a guest runs on. Seed 2 votes only after all that. | Held with both seeds |

The refusal is a 503 that says that too few homes answer, and to run `keyroute doctor`. Only that command and `status` say to upgrade: 0.6 cannot be made to say more.

## Every run

A scene's runs stand in the order in which they ended. The seed is 1 unless the flags name another.

| Scene | Commit | Cores (saturated) | Flags | Requests | Result |
|---|---|---|---|---|---|
| `access` | `0c706d3d` | 2 (54%) | `-pauses 2 -seconds 60` | 15,311 | Held |
| `ages` | `96f4b8e7` | 1 (49%) | `-pauses 4 -seconds 60 -hasty` | 2,025 | Held |
| `amnesia` | `0c706d3d` | 1 (52%) | `-pauses 5 -seconds 60 -hasty` | 2,767 | Held |
| `asleep` | `96f4b8e7` | 1 (48%) | `-pauses 5 -seconds 60 -hasty` | 3,070 | Held |
| `bare-majority` | `0c706d3d` | 1 (90%) | `-pauses 5 -seconds 60 -hasty` | 2,477 | **Failed** P26 |
| `brim` | `96f4b8e7` | 1 (66%) | `-pauses 5 -seconds 60 -hasty` | 3,075 | Held |
| `calm` | `96f4b8e7` | 2 (60%) | `-pauses 2 -seconds 60 -hasty` | 4,226 | Held |
| `calm-versions` | `96f4b8e7` | 2 (83%) | `-pauses 2 -seconds 60 -hasty` | 7,359 | Held |
| `churn` | `0c706d3d` | 1 (77%) | `-pauses 5 -seconds 60 -hasty` | 14,168 | **Failed** P15, P35 |
| `copies` | `0c706d3d` | 1 (83%) | `-pauses 5 -seconds 60 -hasty` | 1,733 | Held |
| `crowds` | `96f4b8e7` | 1 (38%) | `-pauses 5 -seconds 60 -hasty` | 614 | Held |
| `dark-homes` | `96f4b8e7` | 1 (63%) | `-pauses 5 -seconds 60 -hasty` | 5,628 | Held |
| `dead-disk` | `96f4b8e7` | 2 (69%) | `-pauses 2 -seconds 60 -hasty` | 6,689 | Held |
| `duels` | `96f4b8e7` | 1 (78%) | `-pauses 4 -seconds 60 -hasty` | 7,314 | Held |
| `evenings` | `0c706d3d` | 1 (81%) | `-pauses 5 -seconds 60 -hasty` | 2,495 | Held |
| `farewell` | `96f4b8e7` | 1 (49%) | `-pauses 5 -seconds 60 -hasty` | 1,269 | Held |
| `forks` | `0c706d3d` | 1 (31%) | `-pauses 5 -seconds 60 -hasty` | 1,343 | Held |
| `forks-three` | `96f4b8e7` | 1 (18%) | `-pauses 4 -seconds 60 -hasty` | 2,272 | Held |
| `full` | `96f4b8e7` | 1 (79%) | `-pauses 5 -seconds 60 -hasty` | 5,794 | Held |
| `full-disk` | `0c706d3d` | 2 | none | 6,239 | Held |
| `grants` | `96f4b8e7` | 1 (90%) | `-pauses 5 -seconds 60 -hasty` | 3,076 | Held |
| `group` | `0c706d3d` | 2 (100%) | `-pauses 2 -seconds 60` | 0 | **Stopped** |
| `group` | `0c706d3d` | 2 (52%) | `-pauses 2 -seconds 60` | 19,802 | **Stopped** |
| `group` | `0c706d3d` | 2 (13%) | `-pauses 2 -seconds 60` | 14,927 | **Failed** P2, P35, P46, P69 |
| `group` | `96f4b8e7` | 2 (35%) | `-pauses 3 -seconds 60 -hasty` | 10,573 | Held |
| `half-written` | `96f4b8e7` | 1 (31%) | `-pauses 5 -seconds 60 -hasty` | 5,015 | Held |
| `holiday` | `0c706d3d` | 3 (23%) | `-pauses 3 -seconds 60` | 4,526 | Held |
| `huge` | `0c706d3d` | 1 (87%) | `-pauses 5 -seconds 60 -hasty` | 5,210 | Held |
| `hung-disk` | `96f4b8e7` | 2 (86%) | `-pauses 2 -seconds 60 -hasty` | 6,664 | Held |
| `hung-journals` | `96f4b8e7` | 1 (79%) | `-pauses 5 -seconds 60 -hasty` | 2,622 | Held |
| `hung-storm` | `96f4b8e7` | 1 (85%) | `-pauses 5 -seconds 60 -hasty` | 2,227 | Held |
| `images` | `0c706d3d` | 1 (68%) | `-pauses 5 -seconds 60 -hasty` | 1,689 | Held |
| `impatient` | `96f4b8e7` | 1 (63%) | `-pauses 5 -seconds 60 -hasty` | 2,516 | Held |
| `lab-album` | `96f4b8e7` | 2 (24%) | `-pauses 3 -seconds 75` | 3,313 | Held |
| `lab-attack` | `96f4b8e7` | 2 (4%) | `-pauses 3 -seconds 75` | 2,314 | Held |
| `lab-bedtime` | `96f4b8e7` | 2 (33%) | `-pauses 3 -seconds 75` | 1,645 | Held |
| `lab-buckets` | `96f4b8e7` | 2 (47%) | `-pauses 3 -seconds 75` | 2,305 | Held |
| `lab-conditions` | `96f4b8e7` | 2 (23%) | `-pauses 3 -seconds 75` | 1,516 | Held |
| `lab-copies-asleep` | `96f4b8e7` | 2 (14%) | `-pauses 3 -seconds 75` | 1,385 | Held |
| `lab-dark-home` | `96f4b8e7` | 2 (38%) | `-pauses 3 -seconds 75` | 1,791 | Held |
| `lab-dead-disk` | `96f4b8e7` | 2 (75%) | `-pauses 3 -seconds 75` | 2,557 | Held |
| `lab-empty-disk` | `96f4b8e7` | 2 (16%) | `-pauses 3 -seconds 75` | 1,237 | Held |
| `lab-flaky-disk` | `96f4b8e7` | 2 (39%) | `-pauses 3 -seconds 75` | 3,886 | Held |
| `lab-full-disk` | `96f4b8e7` | 2 (22%) | `-pauses 3 -seconds 75` | 1,307 | Held |
| `lab-garbled-disk` | `96f4b8e7` | 2 (19%) | `-pauses 3 -seconds 75` | 2,599 | Held |
| `lab-hung-disk` | `0c706d3d` | 2 (28%) | `-pauses 2 -seconds 60` | 2,213 | **Failed** P33 |
| `lab-hung-disk` | `0c706d3d` | 3 (1%) | none | 5,659 | Held |
| `lab-old-disk` | `96f4b8e7` | 2 (35%) | `-pauses 3 -seconds 75` | 1,693 | Held |
| `lab-one-home` | `96f4b8e7` | 2 (3%) | `-pauses 3 -seconds 75` | 1,614 | Held |
| `lab-power-cut` | `96f4b8e7` | 2 (35%) | `-pauses 3 -seconds 75` | 2,134 | Held |
| `lab-read-only-disk` | `96f4b8e7` | 2 (21%) | `-pauses 3 -seconds 75` | 2,529 | Held |
| `lab-repeats` | `96f4b8e7` | 2 (20%) | `-pauses 3 -seconds 75` | 2,026 | Held |
| `lab-sick-disk` | `96f4b8e7` | 2 (32%) | `-pauses 3 -seconds 75` | 1,798 | Held |
| `lab-sound-disk` | `96f4b8e7` | 2 (40%) | `-pauses 3 -seconds 75` | 2,500 | Held |
| `lab-spares` | `96f4b8e7` | 2 (9%) | `-pauses 3 -seconds 75` | 3,063 | Held |
| `lab-storm` | `96f4b8e7` | 2 (55%) | `-pauses 3 -seconds 75` | 1,422 | Held |
| `lab-tangle` | `96f4b8e7` | 2 (32%) | `-pauses 3 -seconds 75` | 4,143 | Held |
| `lab-upgrade`, from `332580fa` | `96f4b8e7` | 2 (23%) | `-pauses 3 -seconds 75` | 4,773 | Held |
| `lacking` | `0c706d3d` | 2 | none | 4,156 | Held |
| `last-laptop` | `0c706d3d` | 1 (8%) | `-pauses 4 -seconds 60` | 2,774 | Held |
| `late-repeats` | `96f4b8e7` | 1 (90%) | `-pauses 5 -seconds 60 -hasty` | 5,903 | Held |
| `left-behind` | `0c706d3d` | 2 (38%) | `-pauses 2 -seconds 60` | 17,671 | Held |
| `left-behind` | `96f4b8e7` | 2 (21%) | `-pauses 4 -seconds 60 -seed 2` | 11,383 | Held |
| `lending` | `96f4b8e7` | 1 (74%) | `-pauses 5 -seconds 60 -hasty` | 7,124 | Held |
| `limits` | `0c706d3d` | 1 (74%) | `-pauses 4 -seconds 60` | 280 | Held |
| `limits` | `c93e1977` | 1 (86%) | `-pauses 5 -seconds 60 -hasty` | 280 | Held |
| `log-names` | `96f4b8e7` | 1 (56%) | `-pauses 5 -seconds 60 -hasty` | 284 | Held |
| `lost-restart` | `0c706d3d` | 1 (71%) | `-pauses 5 -seconds 60 -hasty` | 7,296 | Held |
| `meeting` | `96f4b8e7` | 1 (61%) | `-pauses 5 -seconds 60 -hasty` | 1,043 | Held |
| `months` | `0c706d3d` | 1 (62%) | `-pauses 5 -seconds 60 -hasty` | 6,128 | **Failed** P35 |
| `months-small` | `96f4b8e7` | 1 (20%) | `-pauses 4 -seconds 60 -hasty` | 7,835 | Held |
| `night` | `0c706d3d` | 2 (64%) | `-pauses 4 -hasty` | 5,979 | **Failed** P35 |
| `night` | `96f4b8e7` | 4 (33%) | `-pauses 4 -hasty` | 8,146 | Held |
| `night-loss` | `0c706d3d` | 1 (64%) | `-pauses 5 -seconds 60 -hasty` | 616 | Held |
| `no-snapshots` | `0c706d3d` | 1 (96%) | `-pauses 5 -seconds 60 -hasty` | 3,265 | Held |
| `old-backup` | `0c706d3d` | 1 (96%) | `-pauses 5 -seconds 60 -hasty` | 9,423 | **Failed** P35 |
| `old-disks` | `0c706d3d` | 2, then a shared one | none | 8,735 | **Failed** P3 |
| `old-disks` | `0c706d3d` | 2 (58%) | `-pauses 3 -hasty` | 9,916 | Held |
| `overload` | `96f4b8e7` | 1 (26%) | `-pauses 5 -seconds 60 -hasty` | 2,405 | Held |
| `own-quota` | `96f4b8e7` | 1 (57%) | `-pauses 5 -seconds 60 -hasty` | 5,502 | **Failed** P41 |
| `own-quota` | `96f4b8e7` | 2 (17%) | `-pauses 5 -seconds 60` | 4,676 | Held |
| `patchwork` | `0c706d3d` | 1 (86%) | `-pauses 5 -seconds 60 -hasty` | 2,602 | Held |
| `patchwork-three` | `96f4b8e7` | 1 (45%) | `-pauses 4 -seconds 60 -hasty` | 5,114 | Held |
| `power-cuts` | `0c706d3d` | 2 (48%) | `-pauses 2 -seconds 60` | 5,261 | Held |
| `quota` | `96f4b8e7` | 1 (82%) | `-pauses 5 -seconds 60 -hasty` | 5,200 | Held |
| `races` | `96f4b8e7` | 1 (92%) | `-pauses 5 -seconds 60 -hasty` | 3,079 | Held |
| `repeats` | `0c706d3d` | 2 (14%) | `-pauses 2 -seconds 60` | 7,055 | Held |
| `retire` | `0c706d3d` | 1 (84%) | `-pauses 5 -seconds 60 -hasty` | 5,333 | Held |
| `rise` | `0c706d3d` | 2 (65%) | `-pauses 2 -seconds 60` | 6,503 | Held |
| `roster` | `0c706d3d` | 2 (61%) | `-pauses 2 -seconds 60` | 5,173 | **Stopped** |
| `roster` | `0c706d3d` | 1 (89%) | `-pauses 5 -seconds 60 -hasty` | 3,697 | Held |
| `rotten-disk` | `0c706d3d` | 2 | none | 6,093 | Held |
| `rows` | `0c706d3d` | 4 (12%) | `-pauses 3 -seconds 60` | 2,360 | Held |
| `rules` | `0c706d3d` | 1 (47%) | `-pauses 5 -seconds 60 -hasty` | 1,232 | Held |
| `spread` | `96f4b8e7` | 4 (41%) | `-pauses 3 -seconds 60` | 3,433 | Held |
| `stalls` | `96f4b8e7` | 1 (44%) | `-pauses 5 -seconds 60 -hasty` | 1,682 | Held |
| `storm` | `96f4b8e7` | 1 (92%) | `-pauses 5 -seconds 60 -hasty` | 2,404 | Held |
| `stormy-repeats` | `96f4b8e7` | 1 (74%) | `-pauses 5 -seconds 60 -hasty` | 2,804 | Held |
| `straddle` | `0c706d3d` | 1 (69%) | `-pauses 5 -seconds 60 -hasty` | 3,127 | Held |
| `successor` | `0c706d3d` | 2, then a shared one | none | 13,928 | **Stopped**: generations lagged |
| `successor` | `0c706d3d` | 2 (15%) | `-pauses 3` | 11,558 | **Failed** P12 |
| `successor` | `96f4b8e7` | 2 (9%) | `-pauses 3` | 11,399 | **Failed** P12 |
| `successor` | `96f4b8e7` | 2 (12%) | `-pauses 3 -generation 3` | 11,548 | **Failed** P12 |
| `swaps` | `96f4b8e7` | 1 (83%) | `-pauses 5 -seconds 60 -hasty` | 3,929 | Held |
| `switch-off` | `0c706d3d` | 2 (92%) | `-pauses 2 -seconds 60` | 35,127 | **Failed** P54 |
| `switch-off` | `0c706d3d` | 1 (92%) | `-pauses 5 -seconds 60` | 14,938 | Held |
| `third-home-lost` | `96f4b8e7` | 1 (11%) | `-pauses 4 -seconds 60 -hasty` | 1,670 | Held |
| `turnover` | `96f4b8e7` | 1 (97%) | `-pauses 4 -seconds 60 -hasty` | 11,519 | Held |
| `two-images` | `0c706d3d` | 1 (45%) | `-pauses 5 -seconds 60 -hasty` | 4,149 | **Failed** P2, P35, P54 |
| `two-images` | `96f4b8e7` | 2 (12%) | `-pauses 3` |  | **No verdict**: ended by hand |
| `two-images` | `96f4b8e7` | 2 (46%) | `-pauses 3` | 6,526 | A trace, with one round |
| `two-images` | `96f4b8e7` | 2 (2%) | `-pauses 3` | 6,426 | **Failed** P2, P35, P54 |
| `two-of-three` | `0c706d3d` | 1 (58%) | `-pauses 4 -seconds 60 -hasty` | 7,959 | Held |
| `undo` | `0c706d3d` | 1 (86%) | `-pauses 5 -seconds 60 -hasty` | 4,158 | **Stopped**, with P67 |
| `undo` | `0c706d3d` | 1 (86%) | `-pauses 5 -seconds 60 -hasty` | 2,763 | Held |
| `undo-versions` | `0c706d3d` | 1 (78%) | `-pauses 5 -seconds 60 -hasty` | 5,871 | Held |
| `upgrade`, from `332580fa` | `96f4b8e7` | 1 (77%) | `-pauses 5 -seconds 60 -hasty` | 6,062 | Held |
| `upgrade`, from `8073cfd` | `96f4b8e7` | 1 (67%) | `-pauses 5 -seconds 60 -hasty` | 5,289 | Held |
| `versions` | `0c706d3d` | 1 (84%) | `-pauses 5 -seconds 60 -hasty` | 2,173 | Held |
| `voted` | `96f4b8e7` | 2 (91%) | `-pauses 2 -seconds 60 -hasty` | 24,030 | Held |
| `wide-months` | `96f4b8e7` | 1 (87%) | `-pauses 5 -seconds 60 -hasty` | 4,016 | Held |
| `wide-storm` | `0c706d3d` | 1 (79%) | `-pauses 5 -seconds 60 -hasty` | 2,516 | Held |
| `wide-three` | `96f4b8e7` | 1 (83%) | `-pauses 4 -seconds 60 -hasty` | 3,315 | Held |

**Not played:** `growth`, `parked`, `night-owls`, `town`, `habits`, `rising-rows`, `access-upgrade`, `spreading`, `lab-night`, `lab-bad-night`, `lab-long-night`.
