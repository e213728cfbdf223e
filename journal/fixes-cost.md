# What the first fixes cost on the data path

Release 0.3 against e5d859e, in turn, on an idle machine with 32 cores of AMD EPYC and disks in memory. Each commit used its own lab:
`SEEDS=1 scripts/compare workloads/evening-peak.json bin/keyroute -- --scale 0.1 --duration 40s --no-audit --dir /dev/shm`.

| Three runs each | 0.3 | With the fixes |
|---|---|---|
| On time, in each of the twelve streams that were kept | 100% | 100% |
| HEAD of a photo, median ms | 65, 63, 63 | 63, 63, 63 |
| LIST of an album | 125, 128, 127 | 128, 132, 134 |
| PUT of a photo | 288, 267, 293 | 294, 285, 269 |
| PUT of an original | 1,441, 1,431, 1,515 | 1,572, 1,492, 2,035 |
| Processor seconds of the whole run | 464, 437, 417 | 455, 460, 444 |

Listings are about 4% slower, and large PUTs were slower in every pair. Neither was traced to a fix. The output that was kept left out the GET streams, and `cold-peak` was not run.
Each bug's entry says what its own fix costs in availability.
