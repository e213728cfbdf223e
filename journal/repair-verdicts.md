Packages: repair. Release: 0.1. Status: current.

# Witnesses decide who is gone, and 48 hours is the wait

## Problem

A holder must know that a host has been silent for two days, though the holder itself sleeps, restarts and may be
the one that is cut off. Presence gossip cannot say so: it is a hint, and a cut-off minority sees everybody asleep.

## Who counts

Worked out for 600 hosts, not run.

| Design | Cost | What was wrong with it |
|---|---|---|
| Every holder counts its fellow holders' silence | 164 peers a host | A holder awake 8 hours a day takes six days. A volume's next host may be long dead, and nobody in the volume has been counting: a second wait. Holders disagree for days on where a copy belongs. |
| Witnesses count; each holder asks them | 7 beats a host | Every sleeper is asked about by 164 holders, 7 calls each, every night. |
| Witnesses count, and gossip a signed verdict | 7 beats a host | Chosen. All hosts agree within seconds, and sleepers cost nothing but their witnesses' roll calls. |

Beats are numbered and signed because "I heard it recently" cannot be compared between witnesses without a clock. A
witness that slept for three days would veto a true verdict, and a liar could veto for ever. A signed number can only come
from the host, and testimony names the number that it counts from.

The roll call counts a home as silent from the moment that it is asked. Counting answers as they come would let a minority
pass, as its answers take 50 ms and its silences 4 s.

## The wait

`keyroute-lab repair`: 600 laptops, 45 TB, the real layout, the mean of 200 simulated years. The rates are guesses:
30% of laptops sleep 8 hours every night; each has six 32-hour naps a year; each home is away for three 60-hour weekends and
one 10-day holiday; 15% of laptops and 2% of homes are lost a year. Losses need 23 TB of copying a year, whatever the wait.

| Wait, hours | Needless TB a year | TB-hours on one copy | Chance a year of losing some volume (2.7 GB) |
|---|---|---|---|
| 1 | 15,999 | 0.01 | 0.004% |
| 6 | 12,073 | 0.04 | 0.03% |
| 12 | 1,351 | 0.11 | 0.08% |
| 24 | 1,253 | 0.36 | 0.26% |
| 36 | 598 | 0.76 | 0.54% |
| **48** | **460** | **1.31** | **0.92%** |
| 72 | 150 | 2.87 | 2.0% |
| 168 | 131 | 14.97 | 10% |
| 336 | 0 | 58.42 | 34% |

All the uplinks together carry 17,300 TB a year, so waits under a night are impossible. Risk grows with the square of the
wait. Needless copying falls in steps, as the wait passes each kind of absence. 48 hours is the first that clears a night and a
day with room to spare. 72 would also clear weekends, saving 1.8% of the uplinks' idle time for twice the risk. Idle
uplink is cheap and data is not, so 48 stays.

I had expected losses to be most of the copying. At 48 hours they are a twentieth of it: weekends and holidays are the
rest. That is why dropping spare copies had to be cheap, automatic and safe.

## Routine comparisons

The first default was hourly. That is 98,000 cold calls a period at full size, or 550 a second under the reference
workload's compression. They are now every 12 hours, and every known cause of a difference starts one at once.
