Packages: index. Release: 0.4. Status: current.

# Mornings that never ended, and a window for a host's own work

**Problem.** At full size, after the witness's `night`, seats took 69 s to agree (limit 60) and service 98 to 125 s (limit 120).

## What recovery waited for

The guess was a timer: a back-off, late presence, or a hearing. It was wrong. The simulator played the same night with 600 laptops and 64 partitions, and every partition agreed
before the last lid had opened. The simulator has no processor time, so the wait had to be for work.

A scaled copy on real processes showed which. It had 66 laptops in 58 homes and 30 gateways on four cores. It was built with 128 partitions and `fewSeatsFrom = 32`, so that
a laptop has about as many seats as at full size, and treats them alike. It has about half the processor time for each laptop that the full-size runs had.

At `cabdba9` it **never recovered**. It was stopped 100 s after the load had ended, and no partition had changed epoch for over 110 s. In one sample of 44 hosts:

| Measure | Figure |
|---|---|
| Calls that ended with no answer | 23,130 of 24,117 |
| Changes running on a host | 14, nearly all in their probe |
| Calls in flight from a host: steps, deliveries of parked records, pings | 92, 37 and 25 |
| Attempts that failed for want of a quorum, in all hosts | about 60 a second |

Each of those was bounded for one partition or one peer, as in [the last such collapse](peak-recovery.md). Nothing slowed a host down because its calls were failing.

## Options

| Option | Result |
|---|---|
| Longer back-offs | Not built. They also delay the recovery once the mesh is free. |
| A budget of repeats | Not built. It would have covered changes, which were only part of the calls. |
| A window, growing by a quarter for each answer and shrinking on silence (`bdc71a5`) | Seats agreed after 34.5 s, and service was back after 35.4 s. |
| **The window growing as TCP's does, and shrinking on late answers too** (`bb19422`) | Kept. See below. |

The window bounds changes, checks, deliveries, questions to the ranking and pings of silent hosts. A first ping is never held back, since a seat's loss waits for it.

To tune it, the simulator got a mesh of limited capacity (`lab/indexsim/jam.go`), whose costs are guesses. With 66 laptops, 128 partitions and 100 packets a second for each laptop, one run each:

| Window | Partitions not agreed 6 s after the last lid | 76 s after |
|---|---|---|
| `bdc71a5` | 118 | 88 |
| `bb19422` | 1 | 0 |

The first reopened fully as soon as the queue drained, and filled it again. Both were drafts, and had a draft of `5c563e3`, which ends futile attempts early.
`TestAMorningOnASlowMesh` is a smaller form of this, and fails with the window held open.

## Less work at dawn

With 600 laptops and 64 partitions, the simulator counted thousands of packets from the first lid's opening until 36 s after the last. A new session counts as 20.

| Work | Before | After |
|---|---|---|
| Checks of former seats, with their sessions | 212 | 21 |
| Exchanges of chains, and sessions to ask the ranking | 79 | 179 |
| Handing records in, with its sessions | 120 | 154 |
| All | 490 | 448 |
| The busiest 5 s, but for the one in which the epochs shrank | 74 | 41 |

- A laptop that wakes asks the ranking before it checks its former seats. That spread the work more than it cut it, as others then opened the same sessions.
  It also delayed the news of a power cut, so each partition's first seat is told at once.
- A host rests between its hand-ins.
- The three questions to the ranking now go 400 ms apart, and stop at the first news. Night epochs shrink at the pace of idle changes. Both came after this count, and neither was measured alone.

Two ways to soften the dusk were tried, in which all epochs grow from 7 seats to 13 at once. Putting growth off until a seat is lost moved that burst from 26 to 25 thousand packets in 5 s.
Also growing by two seats at a time gave 19, and 20 more epochs. Neither changed the night's busiest moment, so neither was kept.

## On real processes

The same scaled copy, one run each. The last rows also have that hour's other changes to seats and to the mesh, so they do not show the window's share.

| Build | Seed | Parked at midnight | Seats agreed by | Service back by | Requests answered |
|---|---|---|---|---|---|
| `cabdba9` | 100 | 17 of 33 | not in 60 s | not in 100 s | not read |
| The first window | 100 | 15 of 33 | 34.5 s | 35.4 s | 62% |
| `c88f2cc` | 100 | 31 of 33 | 3.7 s | 4.5 s | 73% |
| `c88f2cc` | 101 | 25 of 32 | 0.9 s | 1.6 s | 72% |

Most partitions park at this size, and none did at full size. So these runs do not stand for one at full size.

## Limits

The window cannot fall below one change and four calls. With 600 laptops and 12 packets a second for each, the simulated mesh stayed full.
Repair's work after a waking has no such window.
