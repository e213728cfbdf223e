Packages: lab, index, block. Release: 0.7. Status: current.

# 0.7 against 0.6

**Problem.** Nothing of 0.7 had been timed beside 0.6, and most of its figures were simulated.

Downloads on a fast line, seeks and uploads by the aws cli are two to four times as fast, and the evening is on time more often. Small files, a gallery and a restore gained nothing.
**A power cut among 30 homes is worse**, small PUTs are slower, and laptops use a third more processor.

## Method

Each set had a fresh, otherwise idle VM with 32 cores of AMD EPYC. Old (`332580fa`) and new ran in turn, on three seeds, and the new lab drove both. Every run is here.
New is `0e843fa2` in the first set, `fed25585` in the second and `f5b5d6ba` in the third. So the last fixes of the index were not timed.
Replies were checked, and no run reported a violation. Hosts were not audited. The stores were small, so the index was always cached.

Three figures in a cell are the three seeds. Shares are per cent on time, and pairs are p50/p99 in ms. `jq -rf journal/scripts/figures.jq r.json` prints them.
The tracks `gallery`, `seek` and `backup` need `git apply journal/scripts/more-tracks.patch`.

```sh
run() { taskset -c "$1" keyroute-lab run "${@:2}" --keyroute BINARY --seed N --no-audit --dir /dev/shm --report r.json; }
waits() { keyroute-lab waits workloads/town-lines.json --keyroute BINARY --seed N "$@"; }

# The first set, side by side: seeds 8101 to 8103
run 0-18 workloads/town-evening.json --scale 0.15 --duration 130s --disks
run 19-31 workloads/power-cut.json --scale 0.1 --duration 130s --disks

# The second, side by side on shared cores, with --patience 200s and stopped after 310 s: 8201 to 8203
waits --scale 0.2 --dir /var/tmp --tracks backup
waits --disks --dir /dev/shm --tracks aws --tasks 'sync up,sync down'
waits --disks --dir /dev/shm --tracks rclone,gallery,put --tasks 'rclone up,rclone down,gallery,small PUT'
waits --disks --dir /dev/shm --tracks seek,fast --tasks 'aws up,aws down later,first MB,of a clip'

# The third, side by side and stopped after 435 s: 8301 to 8303, but the power cut has the first set's seeds
run 0-8 workloads/long-night.json --scale 0.1 --duration 220s --disks --known-habits
run 9-17 workloads/power-cut.json --scale 0.1 --duration 240s --disks
run 18-26 workloads/fast-line.json
run 27-31 workloads/evening-peak.json --scale 0.05 --duration 60s --one-member   # and then, on those cores:
waits --scale 0.2 --dir /dev/shm --tracks rclone --tasks up,down                 # and again with --disks
```

The VM's host held its cores back in some runs. In seconds of all cores, that was 212 for the first old run of the first set; 261 and 681 for the second set's first two new runs;
and 1,836 and 363 for the third set's first two old runs, and 798 for its first new one. The other runs lost under 150. Those runs are not left out, and they are often the slowest.

## The evening

120 laptops in 45 homes, and 39,000 requests. Lids close 2.8 times as fast as in the whole workload. All six runs were valid.

| | 0.6 | 0.7 | Aim |
|---|---|---|---|
| On time | 99.828, 99.764, 99.913 | 99.905, 99.933, 99.936 | 99.97: missed |
| By bytes | 97.55, 97.45, 98.98 | 99.85, 99.14, 99.87 | 99.8: two seeds of three |
| Worst 10 s | 99.47, 99.16, 99.80 | 99.70, 99.76, 99.77 | |
| Copies asleep; late | 15, 16, 8; 52, 76, 26 | 2, 0, 10; 35, 26, 15 | |
| A preview | 204/695, 213/755, 192/627 | 214/766, 212/749, 198/661 | 130/400: missed |
| A PUT of a photo | 589/2,563, 516/1,367, 476/1,368 | 627/2,319, 568/3,842, 554/1,578 | 300/700: missed |
| An overwrite | 559/1,746, 522/1,456, 485/1,266 | 657/2,085, 625/1,878, 592/1,300 | |
| HEAD | 77/176, 80/177, 77/171 | 86/235, 86/212, 82/202 | |
| An album's LIST | 87/238, 99/290, 82/339 | 105/448, 100/370, 92/457 | |
| An original | 1,178/4,693, 1,182/4,542, 950/2,863 | 790/1,877, 750/2,169, 661/1,891 | |
| 1 MiB of a clip | 587/1,482, 545/2,155, 534/1,581 | 466/1,164, 494/1,019, 412/979 | |
| Uplink for each byte | 1.54, 1.65, 1.54 | 1.63, 1.69, 1.65 | |
| Spare bytes for each byte | 0.49, 0.50, 0.50 | 0.72, 0.71, 0.72 | No more: missed |
| A laptop's MB; % of a core | 57, 57, 56; 3.0, 3.0, 2.9 | 69, 69, 69; 4.1, 3.9, 3.9 | |
| Disks busy, % | 25, 25, 24 | 31, 30, 30 | |

**The two do not use equal disk**, so some of the gain is bought. Late requests moved from large reads to previews. The slower small requests go with more seats, a third more index bytes and busier disks, but were not traced.
The second seed's miss by bytes had two late backups of six.

## The power cut

80 laptops in 30 homes. All twelve runs were valid.

| | 0.6 | 0.7 | Aim |
|---|---|---|---|
| 130 s: on time | 97.17, 98.69, 98.11 | **95.58, 88.36**, 98.41 | 99.5: missed |
| By bytes | 94.68, 97.55, 96.16 | 95.01, 86.77, 98.65 | |
| No quorum, of 12,800 | 268, 120, 139 | 417, 1,305, 148 | |
| The worst home | 85.7, 86.1, 83.9 | 85.8, 75.9, 84.5 | 97: missed |
| 240 s: on time | 97.03, 98.76, 98.72 | **94.84, 94.50, 94.26** | |
| By bytes | 95.46, 95.89, 94.98 | 94.35, 92.51, 93.23 | |
| No quorum, of 23,700 | 540, 187, 186 | 769, 1,225, 1,218 | |
| The worst home | 86.1, 86.7, 85.6 | 84.2, 83.0, 83.4 | |

**More partitions lose their quorum.** The report keeps one example of each kind of refusal. In the longer runs, 0.6's all said that 6 of 11 seats were asleep. 0.7's said 6 of 12 twice, and once 6 of 13, of which 8 must answer.
So both stop at six losses, and 0.7 has more seats to lose them from. [Even epochs](even-epochs.md) counted on 14 seats here, which outlast six. The lids that closed before the cut probably shrank them, but that was not traced.

| Seats | Stop at | Partitions that stop if 8 of 28 homes go, % | If 10 go |
|---|---|---|---|
| 11 | 6 lost | 2.2 | 10.3 |
| 12 | 6 lost | 4.0 | 16.7 |
| 13 | 6 lost | 6.7 | 24.9 |
| 14 | 7 lost | 1.6 | 11.8 |

That is arithmetic. It explains two or three times the refusals, where the longer runs had 1.4 to 6.6 times. With 300 homes it may differ, and this was not run there. Nothing was changed. The first thing to try is to keep an epoch at its full, even size while enough homes are awake.

**Wrong guess.** The first set looked like a draw of one unlucky album, or like lids that closed too fast. The slower set was worse on every seed.
A cheaper copy with only HEADs was tried on two cores, to count the partitions that stop. Seven of its eight runs could not make their buckets, and the other was invalid.

## The night

80 laptops. **Five of the six runs are invalid**: planting the habits took longer than I allowed, and the time limit cut them short. None was overloaded. They lack the end of the morning, and differ in length.

| | 0.6 | 0.7 |
|---|---|---|
| Seconds played, of 220 | 212, all (valid), 176 | 187, 218, 220 |
| On time | 99.86, 99.92, 99.87 | 99.74, 99.99, 99.98 |
| By bytes | 98.61, 99.44, 98.65 | 98.53, 99.99, 99.83 |
| Copies asleep | 0, 0, 0 | 13, 0, 0 |
| Late originals, of about 39 | 2, 0, 2 | 0, 0, 0 |
| A preview | 158/550, 140/478, 172/577 | 160/636, 154/530, 183/642 |
| Uplink for each byte | 2.24, 2.31, 2.37 | 2.41, 2.78, 2.64 |

No aim is shown by these. In the first new run, 13 of 85 ranges of clips failed or were late, which was not traced.

## Clients' jobs

150 homes on spinning disks, so 19 seats against 24. The member has 20 Mbit/s up and 100 down, unless a row says otherwise. Times are in seconds, by aws 2.36 and rclone 1.73.
`waits` does not judge validity. The cores were at most 82% busy over any 10 s.

| | Limit | 0.6 | 0.7 | Aim |
|---|---|---|---|---|
| 5,000 files up, rclone | 20 | 83, 94, 101 | 80, 117, 101 | 27: missed |
| KB sent for each, beyond its 9.5 | | 15, 28, 29 | 9, 19, 19 | |
| The same down | 4.1 | 9.9, 10.7, 10.7 | 10.1, 12.2, 12.2 | 6: missed |
| 5,000 up, aws | 20 | Over 200 each time | 98, 118, 99 | 42: missed |
| The same down | 4.1 | Not reached | 56, 58, 59 | |
| A gallery of 100 previews, median of 5 | 1.4 | 2.51, 2.73, 2.22 | 2.56, 2.42, 2.63 | 1.5: missed |
| A lone PUT of 140 KB, median of 31 | 0.15 | 0.38, 0.38, 0.37 | 0.41, 0.40, 0.42 | |
| A seek's first MB, median of 9 | 0.09 | 0.62, 0.74, 0.45 | 0.25, 0.24, 0.23 | 0.26: met |
| 1 MiB of a clip, median of 15 | 0.09 | 0.24, 0.30, 0.21 | 0.20, 0.19, 0.20 | |
| 100 MB up | 43 | 46.9, 46.5, 46.3 | 47.3, 51.2, 47.2 | |
| 100 MB down | 8.6 | 10.7, 10.7, 10.3 | 11.1, 10.9, 10.3 | |
| 300 MB up at 100 Mbit/s | 26 | 37.5, 36.2, 33.8 | 33.9, 32.2, 32.3 | 29: missed |
| 300 MB down at 500 | 5.2 | Cut off by the time limit, 23.8, 22.9 | 8.3, 7.4, 7.3 | |

These have 30 homes. The backup's laptops and files shared one virtual disk.

| | Limit | 0.6 | 0.7 | Aim |
|---|---|---|---|---|
| A backup of 100,000 files | 82 | 136, 132, 130 | 134, 139, 133 | |
| Its restore | 16.6 | 87, 84, 95 | 94, 94, 95 | 25: missed |
| 5,000 up by rclone, disks in memory | | 43, 47, 41 | 64, 48, 48 | |
| The same, spinning | | 98, 81, 87 | 98, 89, 95 | |
| Down, in memory | | 9.7, 10.3, 9.8 | 10.7, 8.9, 8.6 | |
| Down, spinning | | 12.1, 9.6, 10.5 | Cut off, 10.3, 10.6 | |

| Miss | Cause |
|---|---|
| Small files up | Spinning disks double the time in both releases, and the aim was set without them. In memory, a file still sends 19 KB, which takes 41 s of the line. Which syncs cost the rest was not traced. |
| Small files down; 300 MB up | Not traced |
| The gallery | Reading ahead [gained in simulation](small-jobs-and-seeks.md#reading-ahead-along-a-listing), and not here. Neighbours share a volume, whose three uplinks need 2.1 s for 15 MB. That is the likely cause, and was not tested. |
| The restore | Syncing 32 files at once gained nothing, so the syncs were probably not the limit. Not traced. |

## 2 GB on a fast line

90 laptops, with disks in memory. All six runs were valid. The workload's times are made for 0.7: with 0.6 the three jobs overlap, and the run ends after 210 s.

| Seconds | 0.6 | 0.7 | Aim |
|---|---|---|---|
| 2 GB down | Unfinished, 173, unfinished | 54.4, 40.0, 42.0 | 45: met by the median |
| With 30% asleep, given 90 s | Unfinished each time | 71.2, 46.9, 52.7 | 57: met by the median |
| 300 MB up | 38, 50, 104 | 52.3, 31.6, 31.7 | 29: missed |
| Others' previews on time | 99.9, 100, 100 | 98.2, 100, 100 | |

The first new run was one that the host held back. Its late previews came as the lids closed. With 0.6, the two runs with no finished download sent over 8 bytes for each that was scored.

## The first version

`8073cfd` against 0.7, on `evening-peak` with 30 laptops, one member and disks in memory. All six runs were valid. It knows no `spare`, so its copy of the workload has `limits.empty_disks`.

| | `8073cfd` | 0.7 |
|---|---|---|
| On time | 99.912, 99.867, 99.956 | 99.978, 99.978, 100 |
| By bytes | 98.35, 99.20, 99.89 | 99.98, 99.70, 100 |
| A preview | 259/653, 231/605, 258/635 | 150/533, 125/383, 134/426 |
| A PUT of a photo | 407/1,113, 458/1,379, 459/1,026 | 392/967, 318/1,891, 313/899 |
| 1 MiB of a clip | 655/1,068, 631/1,175, 583/1,414 | 471/1,062, 467/1,241, 464/1,310 |
| Uplink for each byte | 1.49, 1.48, 1.53 | 1.59, 1.50, 1.63 |
| A laptop's MB; % of a core | 35; 4.0, 3.3, 3.0 | 75, 75, 76; 6.8, 6.1, 5.8 |

## Not measured

The first night and its morning, the hot bucket, capacity, the page's 3,000 photos, the true store, and Garage or SeaweedFS.
