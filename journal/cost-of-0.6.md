Packages: lab. Release: 0.6. Status: replaced by [today's figures](../docs/figures).

# What the fixes of 0.6 cost

Release 0.5 (c97d9b1d) against later commits, in turn, three runs each, on a machine with 32 cores of AMD EPYC that ran nothing else. Each commit used its own lab.
The workloads are small and shortened, so these figures compare only with each other. Wall and processor time include the set-up and the audit. No run had a violation. Each bug's entry has what its own fix costs.

## `cold-peak` at a0ca2ee1

`keyroute-lab run workloads/cold-peak.json --scale 0.03 --duration 30s`

| | 0.5 | With the fixes |
|---|---|---|
| On time, % | 100, 99.85, 100 | 100, 99.85, 99.71 |
| Wall, s | 116, 127, 128 | 139, 113, 124 |
| Processor, s | 323, 369, 335 | 363, 305, 328 |
| A laptop's memory, MB | 55, 54, 54 | 56, 55, 56 |
| A gateway's memory, MB | 42, 42, 42 | 44, 45, 45 |

No request was refused. Gateways take 2 to 3 MB more.

Two earlier commits had the same command:

| | 0.5 | With the fixes |
|---|---|---|
| 219c838f: wall, s | 118, 117, 123 | 123, 125, 130 |
| 5d910131: wall, s | 126, 113, 126 | 145, 122, 118 |
| 5d910131: processor, s | 372, 317, 345 | 392, 352, 315 |
| 5d910131: on time, % | 100, 99.93, 100 | 100, 100, 100 |

## `long-night` at a0ca2ee1

`keyroute-lab run workloads/long-night.json --scale 0.03 --duration 45s --known-habits`

| | 0.5 | With the fixes |
|---|---|---|
| On time, % | 99.70, 98.80, 99.55 | 97.59, 99.25, 98.65 |
| Refused, as most seats slept | 0, 5, 0 | 7, 0, 7 |
| Wall, s | 213, 196, 253 | 213, 230, 225 |
| Processor, s | 425, 502, 487 | 455, 435, 451 |

The fixes did worse in two pairs of three, which was not traced. The machine's cores were contended in the first run with the fixes, and in the second of 0.5.

## `long-night` at 5d910131

`keyroute-lab run workloads/long-night.json --scale 0.05 --duration 90s --known-habits`

| | 0.5 | With the fixes |
|---|---|---|
| On time, % | 99.63, 99.91, 99.77 | 99.53, 99.72, 99.30 |
| Wall, s | 293, 327, 375 | 342, 358, 377 |
| Processor, s | 806, 886, 878 | 878, 901, 991 |

No request was refused. Fewer were on time in every pair, which was not traced. The last run with the fixes was invalid, as the machine's cores were contended.
