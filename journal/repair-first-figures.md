Packages: repair. Release: 0.3. Status: replaced by [today's figures](../docs/figures).

# Repair: the first figures in full

These were measured before spare copies were added. The manual keeps only the main ones.

Timed runs used VMs with 8 cores of AMD EPYC, two labs at a time, with `--dir /dev/shm`. The rest ran on 32 cores of
AMD EPYC with 128 GB, in a Linux VM that had other work. `W` is `workloads/small-dark-home.json`: 27 laptops in 13 homes
on 20 Mbit/s uplinks, with 48 hours passing in a minute. Where there are two figures, they are two runs.

## A lost home under load

`keyroute-lab run W`, and the same with `--no-faults`. The home held 9% of all copies.

| | No loss | Loss | Aim |
|---|---|---|---|
| On time | 100%, 100% | 99.89%, 99.92% | at most 0.2 points less |
| p99 | 700 ms, 749 ms | 887 ms, 878 ms | at most 10% more: **missed**, 17-27% |
| Third copy after the acknowledgement, p99 | 0.5 s, 0.5 s | 0.8 s, 1.3 s | 60 s |
| From the loss to the last of 407 MB | | 147 s, 155 s | |

That is about 3.2 Mbit/s for each surviving home, from the verdict on. At that rate 219 homes need 12.7 hours for 4 TB, against
an aim of 12.

`workloads/evening-dark-home.json` is the same test with 220 homes at peak load, in which the 13-laptop home is lost. One pair of runs
of `57106cd`, on 11 VMs of 8 cores:

| | No loss | Loss | Aim |
|---|---|---|---|
| On time | 99.94% | 99.93% | at most 0.2 points less |
| p99 | 787 ms | 802 ms | at most 10% more |
| From the loss to the last of 1,226 blocks | | 232 s | |

The lab's data is too small for that run to say how fast 4 TB would move.

## A lost home on idle lines

`keyroute-lab drill W loss`, and `household`.

| Figure | Measured | Aim |
|---|---|---|
| From the loss to the verdict, with a wait of 60 s | 67 s, 67 s | |
| From the verdict to three homes, for 379 MB and 415 MB | 80 s, 46 s | |
| Block bytes sent, over bytes lost | 1.000, 1.000 | 1.1 |
| The same on the uplinks, with headers and relays | 1.37, 1.10 | |
| The busiest home, over the mean | 1.62, 1.76 | 2 |
| Repair on a three-laptop home's line in the first 6 s | 15.7, 15.9 Mbit/s | 14 |
| Share of all uplinks used, from each home's first block to its last | 29%, 43% | 70%: **missed** |
| A household's TCP upload, over its rate alone | 99%, 81% | 80% |
| Rise in the line's round trip: median | 7 ms, 21 ms | 30 ms |
| The same: 95th percentile | 32 ms, 145 ms | 30 ms: **missed** |

## Other drills

`keyroute-lab drill W NAME`, one run each.

| Drill | Result |
|---|---|
| `naps` | Six naps of 1 and 36 hours by 30% of the laptops: 0 bytes sent. Four homes cut off for a week judged nobody, nor did a laptop back after a week. Every verdict on them was overturned 5 s after their return. |
| `return` | The home came back in mid-repair. No block was seen in fewer than three homes, and 35 s later every copy was where it began. |
| `second` | With a second home lost in mid-repair, every block was in three homes 119 s later, verdict included. |
| `scrub` | 428 damaged or missing files were restored within one scrub of 60 s. None of 100 objects read meanwhile was wrong. |
| `collect` | Three copies of every deleted byte were freed within 169 s, with generations and a grace period of 30 s. Nothing was copied back. |
| `retire` | 325 MB drained in 84 s, each byte sent once. |
| `grow` | A home of three laptops received 1.00 times its fair share, and nothing else moved. |

## At rest

`keyroute-lab run workloads/evening-peak.json --scale 0.1 --duration 150s --profile DIR`: no repair bytes were sent, and
`internal/repair` does not appear in 21.8 s of laptops' CPU samples.

With `--set timers.reconcile=1000h`, that run's third copies have a p99 of 17 s. The setting keeps stand-ins from handing
over. Without it the audit reports 97 s, as it sees only the copy that replaced a stand-in's.

## Models at full size

`keyroute-lab repair`: 600 laptops in 220 homes, on the real layout. Each figure is the median and range of 10 seeds.

| Figure | Modelled | Aim |
|---|---|---|
| Share of raw/3 filled at the first refusal, equal disks | 99.7% (99.7-99.9) | 90% |
| The same with log-normal disks, sigma 1, from 20 GB to 4 TB | 99.2% (98.3-99.6) | 90% |
| Moved by adding a home, over its fair share: three laptops | 0.98 (0.91-1.17) | 1.2 |
| The same for one laptop, whose few volumes vary by chance | 0.98 (0.81-1.48) | 1.2 |
| 4 TB at 10 Mbit/s a home | 6.3 hours (6.1-6.4) | |
| Its busiest home, over the mean | 1.54 (1.50-1.58) | 2 |
| Its bytes that need a relay | 28% (20-33) | |

## Figures as the manual once gave them

The rows of `keyroute-lab repair` are models. The drills, and the runs of `keyroute-lab run`, are of a build shortly before 0.4, on 4 to 16 cores of AMD EPYC, with disks in memory.

### A lost home

| Command after `keyroute-lab` | Figure | Measured |
|---|---|---|
| `run workloads/dark-nights.json` | From losing the largest of 30 homes to three copies, with a wait of 60 s and a fifth asleep each night | 101-126 s, on three seeds |
| The same | A preview's p99 by day, with and without the loss | 269 ms, 273 ms |
| `run workloads/small-dark-home.json` | With 13 homes, the rise in live requests' p99 | 17-27%; the aim of 10% is **missed** |
| `drill workloads/small-dark-home.json loss` | Bytes sent for each byte lost; share of uplinks in use | 0.5; 61%, and the aim of 70% is **missed** |
| The same, `household` | A household's upload, over its rate alone; the rise in its round trip's p95 | 81%, 99%; 145 ms, 32 ms, and the aim of 30 is **missed** |
| The same, `naps` | Bytes moved by sleeps of up to 36 hours | 0 |
| `drill workloads/nearly-full.json tight` | Writes that failed while spare copies gave way | 0 of 196 |
| The same | Repair after the verdict, with and without spare copies | 24 s, 40 s |
| `run workloads/host-backups.json` | A third copy's p99, on three seeds | 4-8 s |
| `repair` | Hours for 4 TB at 10 Mbit/s a home | 6.3 |

### Nights

| Command after `keyroute-lab` | Figure | 30% asleep | 50% asleep |
|---|---|---|---|
| `drill workloads/restore.json restore` | restic restores 1 GB over 100 Mbit/s; by day at 88 | Whole, at 58 Mbit/s | |
| The same, `album` | rclone fetches 400 photos | | All 393 readable ones in 64 s |

Those drills are from before stripes.
