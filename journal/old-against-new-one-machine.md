Packages: lab. Release: 0.3. Status: replaced by [today's figures](../docs/figures).

# Old against new, on one machine

Single runs on a shared machine could not say whether a workload had got better or worse. So old and new ran alternately, on seeds 1 to 3, on a machine that ran nothing else.
Every run is here. One of Garage's gave no report, and one of `hard-nats` was invalid. All the others were valid, and none had a violation.

New is on time far more often in the crowds, on hard NATs and in the largest home, and a preview's median wait is halved. It is level on `odd-ranges` and `write-heavy`.
[Several workloads cost more uplink](#what-got-worse), and [`idle-64mb`, `contended` and `four-homes` are worse](#what-got-worse-at-the-freeze). [Many were not compared](#not-compared).

## Method

Each comparison had a fresh Linux 6.18 VM with 32 cores of AMD EPYC and 125 GB. The order was old, new, old, new, old, new. The new commit's lab ran both binaries.
Up to four labs ran side by side, each on cores of its own. The disks were in memory, so fsync cost nothing.

```sh
go build -o bin/ ./cmd/...    # in a checkout of each commit
sudo taskset -c CORES bin/keyroute-lab run workloads/NAME.json --keyroute BINARY --seed N \
    --dir /dev/shm --settle 60s --report r.json OPTIONS
```

Three figures in a cell are seeds 1, 2 and 3. Shares are per cent on time. Pairs are p50 / p99 in ms. Uplink is bytes sent for each object byte delivered or written.

## The worst-placed members

Old is `a12b2de` and new is `15f9087`. The workloads have their own size and length, with the audit. The crowds had 11 cores each, and the others 5.

| Workload | Measure | Old | New |
|---|---|---|---|
| `poor-crowd` | On time (target 99.5) | 87.65, 87.61, 86.46 | 99.92, 99.83, 99.87 |
| | By bytes | 53.10, 52.32, 49.37 | 99.94, 99.90, 99.88 |
| | Worst 10 s | 81.28, 81.28, 81.29 | 99.77, 99.54, 99.82 |
| | Worst home | 72.09, 72.22, 73.26 | 98.33, 97.33, 97.73 |
| | The film | 33.91, 32.32, 25.29 | 100, 100, 100 |
| | Uplink | 0.93, 0.86, 0.88 | 1.27, 1.34, 1.28 |
| `busiest-close` | On time | 86.64, 85.59, 86.26 | 99.90, 99.54, 99.81 |
| | By bytes | 48.37, 43.55, 48.30 | 99.92, 99.56, 99.49 |
| | Worst 10 s (target 97) | 81.95, 81.85, 81.24 | 99.70, 97.42, 99.11 |
| | Worst home | 74.70, 73.20, 73.26 | 98.33, 97.73, 97.75 |
| | The film | 27.13, 18.93, 23.44 | 100, 100, 99.33 |
| | Hot photos | 99.05, 99.73, 99.47 | 99.75, 98.71, 99.81 |
| | Uplink | 1.07, 1.05, 0.97 | 1.28, 1.28, 1.31 |
| `odd-ranges` | On time | 99.89, 99.85, 99.89 | 99.82, 99.96, 100 |
| | By bytes | 99.83, 99.64, 99.81 | 99.46, 99.83, 100 |
| | Worst 10 s | 99.55, 99.57, 99.77 | 99.16, 99.78, 100 |
| | Worst home | 98.39, 96.88, 98.44 | 98.31, 98.44, 100 |
| | 1.3 MB ranges (target 98) | 99.47, 99.44, 100 | 100, 99.44, 100 |
| | 3 MB ranges (target 98) | 100, 100, 100 | 98.94, 100, 100 |
| | Their wait | 1,502 / 2,665; 1,373 / 3,307; 1,320 / 2,485 | 1,244 / 3,443; 1,118 / 3,229; 1,027 / 1,965 |
| | Uplink | 1.42, 1.50, 1.46 | 2.31, 1.43, 1.40 |
| `big-home` | On time | 98.49, 99.74, 98.42 | 100, 100, 100 |
| | Worst home (target 99) | 86.75, 98.13, 91.14 | 100, 100, 100 |
| | Residents' PUTs | 84.75, 100, 83.48 | 100, 100, 100 |
| | Their wait | 1,192 / 4,158; 621 / 1,553; 1,061 / 9,381 | 404 / 937; 390 / 946; 404 / 929 |
| | Uplink | 1.38, 1.36, 1.36 | 1.24, 1.24, 1.22 |

`odd-ranges` does not reproduce the complaint that it was written for: old already meets the target on it. It shows that new is no later, and not that loss was fixed.
In `busiest-close`, new's second seed had 41 reads with every copy asleep, and the hot photos were the stream that fell.

`odd-ranges` ran again on `b456417` alone, with `--no-audit` and 8 cores, to explain the 2.31. It was 100, 99.93 and 100% on time. Ranges of 1.3 MB were 100, 99.44 and 100%, and those of 3 MB all 100%.
Uplink was 1.31, 1.85 and 1.97, with 0, 318 and 397 MB in the class `copy`. Nothing is written in that workload, so these are presumably spare copies that follow reads.

## After reshaping the data path

Old is `a12b2de` and new is `b456417`. Each lab had 8 cores and `--no-audit`. A `--duration` retimes the faults, so lids close faster than in the whole workload.

| Workload | Measure | Old | New |
|---|---|---|---|
| `evening-peak --scale 0.1 --duration 40s` | On time | 99.60, 99.24, 79.72 | 100, 99.80, 99.48 |
| | By bytes | 99.55, 97.51, 79.54 | 100, 99.24, 99.91 |
| | Worst 10 s | 98.98, 98.41, 60.07 | 100, 99.40, 98.92 |
| | Worst home | 98.09, 76.30, 54.40 | 100, 98.73, 83.12 |
| | Refused for too few seats | 0, 21, 881 | 0, 0, 26 |
| | A preview | 283 / 822; 281 / 739; 346 / 9,203 | 128 / 437; 136 / 530; 138 / 460 |
| | HEAD | 86 / 314; 91 / 313; 118 / 9,150 | 64 / 132; 69 / 125; 72 / 143 |
| | A small PUT, of about 40 | 408 / 900; 477 / 781; 496 / 1,002 | 272 / 951; 302 / 770; 292 / 1,089 |
| | A clip's range, of about 60 | 630 / 1,252; 629 / 2,633; 710 / 1,299 | 452 / 1,056; 511 / 1,593; 623 / 1,680 |
| | An original, of about 25 | 897 / 1,988; 1,405 / 2,829; 1,186 / 4,993 | 852 / 2,211; 1,054 / 3,762; 984 / 2,760 |
| | Uplink | 1.60, 1.56, 1.79 | 1.45, 1.45, 1.53 |
| `hard-nats --scale 0.5 --duration 40s` | On time | 87.10, 92.72, 87.59 | 98.76, 99.75, 98.07 |
| | By bytes | 72.65, 83.43, 74.09 | 96.53, 99.71, 93.94 |
| | Worst 10 s | 68.67, 77.69, 71.61 | 96.02, 99.01, 96.60 |
| | Worst home | 69.00, 74.00, 62.50 | 93.86, 97.27, 86.84 |
| | A photo | 595 / 5,814; 584 / 4,636; 663 / 5,320 | 260 / 1,559; 231 / 1,057; 267 / 1,970 |
| | Uplink | 2.13, 2.03, 2.11 | 1.85, 1.66, 1.84 |
| `flash-crowd --scale 0.3` | On time | 100, 100, 100 | 100, 100, 100 |
| | The fetch, in seconds | 26.4 / 27.7; 28.1 / 29.2; 31.9 / 33.2 | 22.0 / 23.2; 22.1 / 23.1; 23.0 / 24.5 |
| | Uplink | 1.28, 1.25, 1.24 | 1.37, 1.32, 1.34 |
| `write-heavy --scale 0.4 --duration 40s` | On time | 99.66, 99.83, 99.69 | 99.89, 99.94, 99.97 |
| | By bytes | 95.66, 99.21, 98.43 | 95.11, 99.64, 99.70 |
| | Worst 10 s | 98.57, 99.54, 99.33 | 99.52, 99.88, 99.89 |
| | Worst home | 91.30, 97.59, 96.64 | 97.65, 98.70, 98.98 |
| | A new file | 307 / 2,345; 304 / 2,551; 349 / 2,351 | 177 / 1,317; 191 / 2,534; 210 / 1,771 |
| | Uplink | 3.44, 3.25, 3.45 | 3.64, 3.45, 3.94 |
| | MB in the class `repair` | 0, 0, 0 | 105, 77, 79 |

An earlier run of this comparison, on `358a385`, had originals at a p99 of 4.3, 21 and 7.1 s against old's 2.3, 3.9 and 4.0 s. That gap has closed, though the p99 of 25 requests is only their slowest.
It also had `write-heavy`'s uplink at 3.8-4.4 against 3.2-3.5. That gap has narrowed, and remains.

## Beside the baseline and Garage

`evening-peak --scale 0.05 --duration 60s`: 30 laptops and 20 gateways. **The lids are retimed**: they close in 30 s instead of 180, so these figures do not compare with a whole evening's.
Keyroute had 8 cores and the audit. Garage 2.2.0, from conda-forge, ran beside the baseline on 16 other cores, with `--garage BINARY --no-audit`. It had three copies, fsync on, no NAT and its default timeout.

| Measure | `c04e5f1` | `b456417` | Garage, seeds 2 and 3 |
|---|---|---|---|
| On time | 99.49, 99.38, 99.67 | 100, 100, 99.98 | 51.76, 63.09 |
| By bytes | 96.05, 95.59, 98.13 | 100, 100, 99.49 | 43.70, 50.75 |
| Worst 10 s | 98.65, 97.90, 98.83 | 100, 100, 99.86 | 39.39, 42.70 |
| Worst home | 97.63, 98.04, 98.64 | 100, 100, 99.57 | 29.41, 34.92 |
| A preview | 256 / 842; 269 / 818; 254 / 866 | 114 / 357; 128 / 424; 115 / 359 | 23,408 / 72,607; 271 / 72,301 |
| HEAD | 87 / 318; 96 / 342; 99 / 307 | 67 / 130; 68 / 147; 64 / 124 | 21,170 / 74,091; 74 / 3,220 |
| A small PUT, of 31 | 465 / 3,003; 516 / 1,101; 506 / 1,447 | 228 / 1,442; 301 / 594; 252 / 464 | 1,318 / 74,770; 734 / 78,213 |
| A clip's range, of about 45 | 831 / 1,744; 799 / 1,763; 677 / 1,702 | 360 / 871; 462 / 946; 471 / 1,136 | 1,016 / 74,354; 932 / 68,984 |
| Uplink | 1.57, 1.63, 1.64 | 1.37, 1.58, 1.60 | 0.95, 1.41 |
| The median laptop's peak memory, MB | 32, 33, 33 | 43, 44, 43 | 164, 186 |

Garage's first seed has no report. I had allowed each lab 180 s, and that ended it while it drained. At the end of its 60 s, 2,748 requests were answered and 2,130 were waiting.
In the other seeds, 541 and 1,161 of about 4,500 requests never finished, and its waits leave those out. The fast lids are probably hard on it: [earlier runs](earlier-figures.md) had it at 70-87%.

## What got worse

| Cost | Old | New | What is known |
|---|---|---|---|
| Uplink in `write-heavy` | 3.25-3.45 | 3.45-3.94 | New sends 77-105 MB as `repair`, which is most of the difference. What it copied was not traced. |
| Uplink in `odd-ranges` | 1.42-1.50 | 1.31-2.31 | Three runs of six were above 1.8. The two with classes recorded had the excess in `copy`, and were on time no more often. |
| Uplink in `flash-crowd` | 1.24-1.28 | 1.32-1.37 | Not traced. The crowd is served 4-9 s sooner. |
| Uplink in the two poor crowds | 0.86-1.07 | 1.27-1.34 | Not traced. Old delivered only half its bytes on time. |
| A laptop's memory, against `c04e5f1` | 32-33 MB | 43-44 MB | Not traced. |
| The machine's CPU time for a set of four labs, against `a12b2de` | 1,893-1,917 s; 1,152-1,280 s | 2,141-2,395 s; 1,471-1,496 s | The sets also took 20-25% longer. This includes the lab, founding and preloading, so it is not a cost per request. |

## At the freeze

Old is `a12b2de` and new is `d4ef32a`, after the changes to lenders, relays' prices, quotas, background pacing and the heap budget. The first eight workloads shared one VM, and the other seven another.
Each lab had 8 cores, but `poor-crowd` and `hard-nats` had 12, and `idle-64mb` 4. Old runs as one member, which favours it.

All had `--no-audit`, so replies were checked and disks were not. To fit two labs into a turn, they had **`--settle 30s` in place of 60**. Spare copies that were still being made then count in new's uplink.
Only a summary of each report was kept, so no cause below was traced to single requests. New's first seed of `hard-nats` is **invalid**: it started with 2 preloaded blocks that lacked three copies. The other 89 runs were valid.

| Workload | Measure | Old | New |
|---|---|---|---|
| `uneven-lines` | On time | 99.77, 99.98, 99.17 | 100, 100, 100 |
| | By bytes | 99.18, 99.98, 98.47 | 100, 100, 100 |
| | Worst 10 s | 99.57, 99.93, 98.78 | 100, 100, 100 |
| | Worst home | 97.84, 99.28, 92.81 | 100, 100, 100 |
| | A preview | 325 / 962; 317 / 829; 372 / 1,239 | 115 / 355; 120 / 398; 134 / 414 |
| | A small PUT | 498 / 2,358; 475 / 1,168; 638 / 2,616 | 333 / 928; 296 / 1,144; 269 / 1,168 |
| | Uplink | 1.33, 1.27, 1.32 | 1.28, 1.23, 1.22 |
| | MB in `copy` + `repair` | 17 + 0; 14 + 0; 18 + 0 | 21 + 6; 18 + 11; 19 + 4 |
| `lossy-lines` | On time | 99.84, 99.79, 99.84 | 99.79, 100, 99.89 |
| | By bytes | 99.56, 99.13, 99.55 | 99.53, 100, 99.56 |
| | Worst 10 s | 99.58, 99.22, 99.59 | 99.16, 100, 99.58 |
| | Worst home | 97.92, 97.73, 97.87 | 97.62, 100, 97.22 |
| | A preview | 371 / 914; 376 / 951; 380 / 888 | 204 / 736; 196 / 612; 213 / 710 |
| | A range of 2.7 MB | 1,255 / 3,004; 1,443 / 3,183; 1,211 / 2,388 | 1,060 / 2,949; 1,130 / 2,970; 1,141 / 2,997 |
| | Uplink | 1.42, 1.43, 1.34 | 1.88, 1.94, 1.84 |
| | MB in `copy` + `repair` | 26 + 0; 28 + 0; 28 + 0 | 345 + 9; 349 + 7; 282 + 14 |
| `remapping-nats` | On time | 79.89, 72.85, 71.03 | 100, 100, 100 |
| | By bytes | 63.53, 49.29, 45.78 | 100, 100, 100 |
| | Worst 10 s | 72.01, 61.01, 68.09 | 100, 100, 100 |
| | Worst home | 60.28, 58.7, 55.88 | 100, 100, 100 |
| | A preview | 802 / 3,145; 908 / 4,364; 905 / 4,558 | 130 / 410; 127 / 369; 130 / 358 |
| | Uplink | 2.06, 2.00, 2.14 | 1.32, 1.30, 1.28 |
| | MB in `copy` + `repair` | 29 + 0; 25 + 0; 34 + 0 | 21 + 14; 19 + 12; 21 + 8 |
| `host-backups` | On time | 98.92, 99.41, 99.66 | 100, 100, 100 |
| | By bytes | 97.23, 99.59, 99.72 | 100, 100, 100 |
| | Worst 10 s | 96.81, 98.03, 98.74 | 100, 100, 100 |
| | Worst home | 83.72, 91.87, 92.11 | 100, 100, 100 |
| | A preview | 380 / 917; 375 / 880; 352 / 792 | 155 / 566; 155 / 482; 150 / 475 |
| | A small PUT | 509 / 7,299; 500 / 4,690; 503 / 4,510 | 323 / 1,210; 293 / 1,327; 304 / 898 |
| | Uplink | 2.06, 2.02, 2.04 | 2.48, 2.21, 2.18 |
| | MB in `copy` + `repair` | 420 + 0; 366 + 0; 355 + 0 | 554 + 68; 470 + 83; 406 + 46 |
| `overwrites` | On time | 99.96, 99.68, 99.75 | 100, 100, 99.75 |
| | By bytes | 99.81, 98.31, 99.39 | 100, 100, 97.73 |
| | Worst 10 s | 99.78, 99.13, 98.94 | 100, 100, 98.49 |
| | Worst home | 98.67, 97.22, 97.75 | 100, 100, 97.14 |
| | A note's PUT | 494 / 1,084; 503 / 1,405; 545 / 1,214 | 298 / 830; 282 / 657; 317 / 590 |
| | A draft's GET | 1,039 / 3,028; 1,053 / 3,728; 986 / 3,355 | 677 / 2,531; 831 / 3,311; 679 / 4,827 |
| | Uplink | 1.69, 1.78, 1.70 | 1.79, 1.81, 1.72 |
| | MB in `copy` + `repair` | 278 + 0; 293 + 0; 295 + 0 | 205 + 85; 243 + 79; 215 + 94 |
| `own-backup` | On time | 100, 100, 100 | 100, 100, 100 |
| | A GET during the backup | 200 / 258; 181 / 213; 188 / 309 | 106 / 211; 88 / 136; 109 / 238 |
| | Uplink | 3.52, 2.80, 2.78 | 2.83, 3.69, 3.24 |
| | MB in `copy` + `repair` | 211 + 0; 114 + 0; 111 + 0 | 113 + 10; 203 + 32; 113 + 64 |
| `contended` | On time | 85.46, 86.9, 82.81 | 85.44, 83.43, 83.83 |
| | By bytes | 84.9, 85.62, 83.29 | 83.5, 82.03, 81.35 |
| | Worst 10 s | 47.29, 49.12, 44.21 | 48.75, 31.43, 47.99 |
| | Worst home | 70.81, 69.42, 74.23 | 70.32, 67.65, 73.71 |
| | An overwrite | 254 / 9,466; 257 / 8,452; 267 / 9,825 | 201 / 10,086; 183 / 10,310; 185 / 10,406 |
| | A GET | 144 / 9,027; 150 / 9,055; 152 / 9,323 | 127 / 8,937; 116 / 9,039; 126 / 9,142 |
| | A LIST | 80 / 15,513; 93 / 15,634; 87 / 17,531 | 155 / 8,270; 125 / 8,512; 131 / 9,348 |
| | Uplink | 2.45, 2.53, 2.44 | 2.77, 3.06, 2.74 |
| | MB in `copy` + `repair` | 206 + 0; 224 + 0; 214 + 0 | 160 + 64; 186 + 57; 163 + 51 |
| `four-homes` | On time | 54.29, 54.98, 55.24 | 54.03, 54.32, 54.64 |
| | Worst 10 s | 52.1, 51.15, 51.92 | 52.58, 50.52, 52.64 |
| | Worst home | 49.63, 50.49, 49.16 | 52.75, 52.01, 52.45 |
| | A photo | 562 / 728; 550 / 719; 561 / 715 | 656 / 943; 607 / 928; 617 / 876 |
| | Uplink | 1.20, 1.20, 1.20 | 1.09, 1.08, 1.09 |
| | MB in `copy` + `repair` | 35 + 0; 36 + 0; 35 + 0 | 0 + 0; 0 + 0; 0 + 0 |
| `lids-at-once --scale 0.5 --duration 40s` | On time | 95.8, 96.07, 87.28 | 92.35, 96.34, 92.3 |
| | By bytes | 95.8, 97.15, 82.78 | 94.98, 99.35, 90.31 |
| | Worst 10 s | 90.47, 91.48, 73.83 | 84.71, 91.72, 83.95 |
| | Worst home | 58.67, 68.13, 62.22 | 60, 67.82, 63.01 |
| | A photo | 330 / 1,581; 340 / 1,076; 358 / 9,864 | 161 / 7,262; 159 / 723; 170 / 8,455 |
| | An album's LIST | 117 / 650; 106 / 554; 110 / 9,343 | 132 / 3,286; 138 / 381; 136 / 8,561 |
| | Uplink | 1.59, 1.52, 1.60 | 1.44, 1.39, 1.46 |
| | MB in `copy` + `repair` | 137 + 0; 137 + 0; 133 + 0 | 41 + 20; 54 + 15; 43 + 17 |
| `deep-buffers --scale 0.5 --duration 40s` | On time | 99.26, 99.29, 99.53 | 99.85, 99.88, 100 |
| | By bytes | 98.24, 98.69, 99.24 | 99.58, 99.68, 100 |
| | Worst 10 s | 97.87, 98.5, 99.22 | 99.53, 99.53, 100 |
| | Worst home | 90.91, 91.38, 95.52 | 94.64, 94.67, 100 |
| | A photo | 534 / 1,462; 490 / 1,307; 486 / 1,263 | 269 / 1,170; 236 / 831; 242 / 810 |
| | A clip's range | 926 / 2,054; 765 / 1,945; 829 / 1,591 | 610 / 5,379; 535 / 1,322; 519 / 1,099 |
| | An album's LIST | 170 / 577; 170 / 536; 162 / 1,204 | 186 / 710; 189 / 527; 218 / 625 |
| | Uplink | 1.43, 1.38, 1.37 | 1.36, 1.30, 1.29 |
| | MB in `copy` + `repair` | 78 + 0; 77 + 0; 70 + 0 | 35 + 13; 37 + 9; 34 + 16 |
| `crowded-bucket --duration 40s` | On time | 99.63, 99.39, 99.34 | 99.98, 100, 100 |
| | By bytes | 99.98, 99.39, 99.89 | 99.84, 100, 100 |
| | Worst 10 s | 98.62, 98.56, 97.44 | 99.91, 100, 100 |
| | Worst home | 97.79, 97.06, 96.95 | 99.48, 100, 100 |
| | A preview | 223 / 626; 240 / 589; 230 / 589 | 112 / 320; 119 / 327; 114 / 347 |
| | A LIST | 75 / 3,244; 75 / 3,190; 88 / 4,054 | 131 / 300; 143 / 258; 122 / 326 |
| | Uplink | 1.51, 1.45, 1.50 | 1.23, 1.19, 1.25 |
| | MB in `copy` + `repair` | 80 + 0; 77 + 0; 74 + 0 | 4 + 0; 5 + 0; 6 + 0 |
| `idle-64mb` | On time | 100, 83.33, 100 | 83.33, 100, 66.67 |
| | Each GET, in seconds (deadline 10.7) | 9.3, 10.1, 8.6; 9.3, 8.5, 9.3; 9.3, 9.3, 9.6 | 9.2, 11.5, 8.2; 7.1, 10.0, 9.8; 7.1, 7.7, 12.4 |
| | Each PUT (30) | 28.1, 28.1, 28.4; 32.1, 28.9, 28.1; 28.5, 28.1, 28.3 | 28.4, 28.1, 28.0; 28.5, 28.6, 29.6; 28.2, 27.9, 31.4 |
| | Uplink | 2.24, 2.27, 2.41 | 4.01, 4.01, 4.42 |
| | MB in `copy` + `repair` | 209 + 0; 227 + 0; 277 + 0 | 471 + 387; 753 + 134; 979 + 66 |
| `write-heavy --scale 0.4 --duration 40s` | On time | 99.89, 99.86, 99.89 | 99.94, 99.86, 100 |
| | By bytes | 99.81, 97.32, 99.63 | 99.65, 99.43, 100 |
| | Worst 10 s | 99.56, 99.77, 99.56 | 99.76, 99.54, 100 |
| | Worst home | 96.08, 98.44, 98.36 | 98.86, 95.4, 100 |
| | A new file | 300 / 2,466; 310 / 2,491; 336 / 2,346 | 179 / 1,574; 184 / 2,535; 220 / 1,677 |
| | Uplink | 3.35, 3.15, 3.50 | 3.71, 3.39, 3.92 |
| | MB in `copy` + `repair` | 411 + 0; 399 + 0; 392 + 0 | 442 + 57; 447 + 85; 450 + 85 |
| `hard-nats --scale 0.5 --duration 40s` | On time | 90.46, 92.52, 87.78 | 98.21, 98.97, 99.67 |
| | By bytes | 83.55, 84.54, 75.58 | 94.92, 98.48, 99.38 |
| | Worst 10 s | 69.04, 76.5, 73.41 | 93.72, 96.53, 99.04 |
| | Worst home | 76.77, 76.79, 71.43 | 87.1, 93.83, 97.03 |
| | A photo | 538 / 4,513; 530 / 4,401; 646 / 6,063 | 267 / 1,980; 253 / 1,349; 268 / 1,239 |
| | Uplink | 2.01, 1.99, 2.06 | 1.91, 1.75, 1.72 |
| | MB in `copy` + `repair` | 94 + 0; 103 + 0; 99 + 0 | 52 + 17; 63 + 21; 58 + 16 |
| `poor-crowd` | On time | 86.73, 86.19, 86.13 | 99.89, 99.94, 99.91 |
| | By bytes | 50.97, 48.93, 49.65 | 99.93, 99.97, 99.92 |
| | Worst 10 s | 81.22, 80.16, 80.64 | 99.72, 99.88, 99.59 |
| | Worst home | 66.67, 70.83, 70.59 | 97.67, 98.73, 97.53 |
| | The film's range | 8,871 / 39,303; 15,065 / 42,239; 14,385 / 42,748 | 116 / 1,137; 122 / 1,141; 106 / 1,152 |
| | Uplink | 0.94, 0.88, 0.92 | 1.35, 1.32, 1.41 |
| | MB in `copy` + `repair` | 59 + 0; 63 + 0; 55 + 0 | 271 + 4; 278 + 0; 361 + 1 |

### What got worse at the freeze

| Cost | Old | New | What is known |
|---|---|---|---|
| `idle-64mb`: late transfers, of 18 | 1 PUT | 2 GETs, 1 PUT | The median GET is level, at 9.3 and 9.2 s, but new's range is 7.1-12.4 against 8.5-10.1. The reports show no cause. The copying in the next row may compete with them. |
| Its uplink | 2.24-2.41 | 4.01-4.42 | `copy` and `repair` are 858-1,045 MB against 209-277, and `live` is level. Presumably spare copies, of the preload and of what is read and written. |
| `contended`: refused for too few seats | 2,223; 1,858; 2,618 | 2,856; 3,529; 3,485 | Fewer are late: 1,443-1,587 against 2,153-2,629. So new may refuse some that old answered late. The median on time fell from 85.46 to 83.83, within old's range, and by bytes every seed is lower. Seed 2's worst 10 s is 31%. The reports show no cause. |
| Its uplink, and a laptop's share of a core | 2.44-2.53; 2.7-2.8% | 2.74-3.06; 3.8-4.3% | `index` is 299-372 MB against 194-213. New asks every seat, which may be why. |
| `lids-at-once`: refused for too few seats | 90, 65, 307 | 281, 124, 274 | Seed 1 fell by 3.5 points and seed 3 rose by 5, so three seeds do not rank them. The median on time fell from 95.8 to 92.35. The reports show no cause. |
| `four-homes`: a photo's wait | 550-562 / 715-728 | 607-656 / 876-943 | On time is also 0.3-0.7 points lower on every seed. Every miss of both is `holders_busy`. The reports show no cause. |
| A shared bucket's median LIST, in `crowded-bucket` | 75-88 | 122-143 | Also slower in `contended`, `lids-at-once` and `deep-buffers`. [At full size](old-against-new-full-size.md) this was put down to fetching pages. In `crowded-bucket` the p99 fell from 3-4 s to 0.3. |
| Uplink in `lossy-lines` | 1.34-1.43 | 1.84-1.94 | `copy` is 282-349 MB against 26-28. `odd-ranges`, which also reads long ranges through loss, had the same excess. What was copied was not traced. |
| Uplink in `write-heavy` | 3.15-3.50 | 3.39-3.92 | 57-85 MB of `repair`, and 31-58 MB more of `copy`. The gap has not narrowed. |
| Uplink in `host-backups`, `overwrites` and `own-backup` | 2.02-2.06; 1.69-1.78; 2.78-3.52 | 2.18-2.48; 1.72-1.81; 2.83-3.69 | New sends 10-94 MB as `repair`, and old none. In `host-backups`, `copy` is also 51-134 MB higher. |
| Uplink in `poor-crowd` | 0.88-0.94 | 1.32-1.41 | `live` is about 1,000 MB higher and `copy` over 200. Old delivered only half its bytes on time. |
| Single seeds | | | `overwrites`, seed 3, is 97.73 by bytes against 99.39. A clip's p99 in `deep-buffers`, seed 1, is 5.4 s against 2.1. Each is better on the other two seeds. |
| The median laptop's peak memory, in every workload | 32-44 MB | 36-48 MB | Not traced. |
| The machine's CPU time for a set | 1,986-2,104 s; 2,593-2,713 s | 2,443-2,598 s; 3,093-3,250 s | The sets also took 11-14% longer. As above, this is not a cost per request. |

## Not compared

`cold-peak` and the whole `evening-peak` are compared [at full size](old-against-new-full-size.md). `busiest-close`, `odd-ranges`, `big-home` and `flash-crowd` were not run again at the freeze in this way.
These 27 have had no alternating runs of old and new here, so this page cannot say that they are no worse:

`all-members`, `at-rest`, `attacks`, `big-album`, `ci`, `cold-photos`, `cold-ranges`, `cold-reads`, `dark-home`, `dark-nights`, `direct-read`, `evening-dark-home`, `full-disks`, `homes-asleep`, `hostile-member`, `ipv6-and-mapping`, `key-flood`, `lids-2gb`, `million-objects`, `morning`, `nearly-full`, `overload`, `partitions`, `restore`, `small-dark-home`, `soak`, `whole-days`.
