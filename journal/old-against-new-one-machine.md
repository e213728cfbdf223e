# Old against new, on one machine

Single runs on a shared machine could not say whether a workload had got better or worse. So old and new ran alternately, on seeds 1 to 3, on a machine that ran nothing else.
Every run is here. One of Garage's gave no report. All the others were valid, and none had a violation.

New is on time far more often in the crowds, on hard NATs and in the largest home, and a preview's median wait is halved. It is level on `odd-ranges` and `write-heavy`.
[Several workloads cost more uplink](#what-got-worse).

## Method

Each of the three comparisons had a fresh Linux 6.18 VM with 32 cores of AMD EPYC and 125 GB. The order was old, new, old, new, old, new. The new commit's lab ran both binaries.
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
