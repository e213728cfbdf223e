Packages: lab. Release: 0.4. Status: replaced by [today's figures](../docs/figures).

# What the fixes cost on the data path

Release 0.3 against later commits, in turn, on an idle machine with 32 cores of AMD EPYC and disks in memory. Each commit used its own lab:
`SEEDS=1 scripts/compare workloads/evening-peak.json bin/keyroute -- --scale 0.1 --duration 40s --no-audit --dir /dev/shm`.
Each bug's entry says what its own fix costs in availability.

## At e5d859e

| Three runs each | 0.3 | With the fixes |
|---|---|---|
| On time, in each of the twelve streams that were kept | 100% | 100% |
| HEAD of a photo, median ms | 65, 63, 63 | 63, 63, 63 |
| LIST of an album | 125, 128, 127 | 128, 132, 134 |
| PUT of a photo | 288, 267, 293 | 294, 285, 269 |
| PUT of an original | 1,441, 1,431, 1,515 | 1,572, 1,492, 2,035 |
| Processor seconds of the whole run | 464, 437, 417 | 455, 460, 444 |

Listings are about 4% slower, and large PUTs were slower in every pair. Neither was traced to a fix. The output that was kept left out the GET streams, and `cold-peak` was not run.

## At 4074b6d

| Three runs each | 0.3 | With the fixes |
|---|---|---|
| On time, % | 100, 99.97, 99.95 | 99.97, 99.95, 99.97 |
| LIST of an album, median ms | 121, 129, 122 | 129, 129, 137 |
| PUT of a photo | 294, 294, 293 | 291, 303, 283 |
| PUT of an original | 1,513, 1,420, 1,665 | 1,417, 1,454, 1,566 |
| The run's one backup, s | 9.7, 10.6, 10.9 | 15.5, 15.2, 9.9 |
| A laptop's memory, MB | 37 | 42 |
| Processor seconds of the whole run | 454, 462, 414 | 603, 646, 607 |

The median processor time rose by a third. One run of each under `perf`, at scale 0.03 on three shared cores, puts that before the measured part, in which laptops used 3.85% and 3.86% of a core.
A new cooperative took longer to load its data set: 26 s against 16 s in another pair of runs. Of the extra samples, about 15% were seats making sure that they had missed no rescue (`index/fence`),
15% the collector of Go's garbage, and 8% the checking of chains of epochs. A quarter were the lab's own, as the run was longer. The slower backup was not traced.

## At a7be098

| Three runs each | 0.3 | With the fixes |
|---|---|---|
| On time, % | 100, 100, 99.87 | 100, 99.78, 99.98 |
| GET of a preview, median ms | 127, 135, 129 | 139, 133, 134 |
| LIST of an album | 126, 115, 117 | 153, 155, 132 |
| The slowest such LIST | 270, 273, 274 | 677, 877, 663 |
| PUT of a photo | 303, 295, 292 | 276, 277, 298 |
| PUT of an original | 1,501, 1,450, 1,675 | 1,653, 1,493, 1,517 |
| The run's one backup, s | 11.9, 10.7, 16.3 | 9.7, 10.1, 11.1 |
| A laptop's memory, MB | 37 | 42, 42, 43 |
| Processor seconds of the whole run | 482, 410, 458 | 640, 621, 710 |

The machine's cores were contended in the last run with the fixes. Albums are shared buckets, and their slower listings came with the fix of [writer-edits-listing](bug-writer-edits-listing.md), though that was not timed alone.

## `cold-peak` at a068ad8

The same command, with `workloads/cold-peak.json`.

| Three runs each | 0.3 | With the fixes |
|---|---|---|
| On time, % | 100, 99.95, 100 | 99.95, 99.73, 99.97 |
| GET of a preview, median ms | 125, 126, 132 | 136, 139, 134 |
| HEAD of a photo | 64, 63, 64 | 63, 63, 63 |
| LIST of an album | 126, 117, 131 | 195, 188, 146 |
| PUT of a photo | 277, 305, 280 | 274, 297, 288 |
| PUT of an original | 1,441, 1,623, 1,465 | 1,418, 1,590, 1,623 |
| The run's one backup, s | 10.7, 14.9, 11.3 | 10.2, 18.7, 10.7 |
| A laptop's memory, MB | 38, 38, 39 | 43 |
| Processor seconds of the whole run | 582, 545, 531 | 777, 741, 737 |

The machine's cores were contended in the first run with the fixes. Previews are about 8% slower, which was not traced.

## `evening-peak` at 082ebb9

| Three runs each | 0.3 | With the fixes |
|---|---|---|
| On time, % | 99.98, 100, 99.97 | 99.88, 99.27, 99.93 |
| GET of a preview, median ms | 129, 128, 127 | 139, 131, 136 |
| LIST of an album | 125, 122, 121 | 128, 168, 148 |
| PUT of a photo | 273, 289, 277 | 280, 271, 315 |
| PUT of an original | 1,500, 1,855, 1,602 | 1,661, 1,565, 1,541 |
| The run's one backup, s | 10.3, 11.6, 9.9 | 10.4, 11.6, 14.5 |
| A laptop's memory, MB | 38, 37, 38 | 44 |
| Processor seconds of the whole run | 416, 462, 400 | 498, 537, 500 |

The machine's cores were contended in the second pair. Fewer requests were on time in every pair, which was not traced.

## `cold-peak` at a378046

| Three runs each | 0.3 | With the fixes |
|---|---|---|
| On time, % | 99.95, 100, 99.95 | 100, 99.93, 100 |
| GET of a preview, median ms | 130, 128, 128 | 134, 128, 133 |
| LIST of an album | 125, 134, 127 | 182, 142, 160 |
| PUT of a photo | 276, 302, 288 | 276, 267, 273 |
| PUT of an original | 1,533, 1,498, 1,608 | 1,491, 1,605, 1,592 |
| The run's one backup, s | 10.3, 10.2, 14.4 | 9.6, 15.2, 9.0 |
| A laptop's memory, MB | 38, 38, 39 | 45, 44, 45 |
| Processor seconds of the whole run | 607, 536, 579 | 717, 640, 677 |

The machine's cores were contended in the first run with the fixes. Later fixes touch only rescues and removed laptops.
