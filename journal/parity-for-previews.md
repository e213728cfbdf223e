Packages: repair. Release: 0.5. Status: replaced by [stripes](stripes.md).

# Sleeping copies in the evening

## Problem

[The three evenings at full size](night-full-size.md) missed their aims mostly for sleeping copies. With 30% asleep, the audit had gone from 4 to 9% of clips unreadable, and from 0.17 to 0.33% of previews.

## What had become worse

- **Clips: their width.** Their unreadable bytes were 2.3% before and 2.7% after, so they had almost no parity either time, and wider stripes played no part. The rest is that a clip lay on 3.4 volumes, for 1.7.
  The measured commit lacked the change that spreads photos only where habits are known.
- **Previews: the data set.** The first figure is of `town-evening`, whose 240 further packs pay for more spare copies than `evening-peak` has.

No shared object is now wide unless laptops with a quarter of the disk stayed up last night. One such laptop used to be enough. An object of over 24 MiB still has two volumes, where 0.4 gave it one.

## Parity for previews

In `cold-peak` and `town-evening`, three fifths of the refusals were of small objects. A spare copy costs one byte for each, and saves 70% of them. Four rows cost half a byte, and save 97%.

Each column is one run of a shortened `town-evening` at `--scale 0.08 --seed 71`, on six cores of a busy machine: 64 laptops, no caches, a short film, no multipart uploads, and 40% of the lids closing in the first 50 of 110 s.
The last two also have the new widths, and the reader's changes below.

| | Before | Parity first, then large objects', then copies | **A copy, parity, a copy, then large objects'** |
|---|---|---|---|
| Unreadable at 30% by the audit, %: previews | 0.10 | 0.027 | 0.001 |
| Photos, clips, packs | 1.3, 10, 2.3 | 0.09, 0.08, 0.15 | 0.8, 5.6, 2.3 |
| Refused; late | 107; 141 | 13; 475 | 2; 960 |
| Reads rebuilt | 10 | 314 | 29 |
| On time in the last 50 s | 98.8% | 98.6% | 99.9% |
| On time in all | 98.6% | 97.2%, invalid | 94.6%, invalid |

**Both new runs are invalid**, as the cores were saturated while the lids closed. Nearly all of the last one's late answers came then, and a quarter were HEADs. That the change has no share in this is not shown: nodes took 7% more processor time over the run.
There are only three clips, so their figures are rough.

**I expected parity first to win.** It leaves least unreadable. But it rebuilt 4% of all reads, at ten times their bytes, and uplinks carried 40 MB/s in place of 27. A quarter of the small rebuilds were late, and most large ones.
It is the commit "Give previews parity before their first spare copy", which has one later change that was not run.

The reader now pulls every row at once for up to 256 KiB, begins when no spare copy is likely, and remembers the depth of groups. These were not measured apart.

In the model of the full store, the new order by itself takes unreadable previews from 0.039 to 0.0008% with 30% asleep, and from 1.06 to 0.15% with half. Restores stay as they were. A home sends 5 to 11 GB more in a month.

The first run's audit is void. A second lab was started on its cores, both stalled for minutes, and 48 keys found no quorum in the read-back. It reported them, and too many spare bytes. That was not repeated.

## What stops each aim

| Aim | What stops it |
|---|---|
| `evening-peak` | Small objects are two fifths of its store, and take the whole budget. Large ones keep three copies, which costs about 120 of the 54 misses allowed. |
| `cold-peak`, `town-evening` | The budget reaches only some large objects, or none. A rebuilt MB is mostly late on the town's lines. |
| Restores | A backup needs two volumes. [One](volumes-spread.md) would meet two aims of three, but a backup of 10 GB fits in one only if volumes double, and the fullest disk is at 99% already. With half asleep, three restores in eight would have one uplink. Two stay. |
| A lost home in 12 hours | A night takes two thirds of the senders away. |
| 100 GB a month and 1% a year | No wait in the model has both. |

Rationing rows one by one should help thin stores, as the first saves 58% for an eighth of a byte (arithmetic). It needs a new field in the ration, and was not built.

## `full-night`

`long-night --scale 0.06 --room` gave seven violations before these changes, and 387 refused writes. Those that it printed were spare copies of one volume, which one host took in the morning. Hosts had evicted 77 MB.
A test gets the same from two unrelated events: one spare host fills up, and another finds room. The audit cannot tell that from a move, and no host knows of both. **It is not fixed.**

## Slow collection

The collector rested 3 s for each partition, whatever its timers, and again at every visit for each that had failed. A day hides that, but a test's round of 40 s does not. The rest now shrinks with the timers.
One `storm` then got its disk back 57 s after the 35th generation, against 104 and 125 s. One `lost-restart` took 107 s on a crowded machine, and held. It did not show `slow-repair-start`, and nor does a restart at the time of the verdict.

**`TestAnExpelledMembersSpaceReturns` is slow for another reason.** At a load of up to 390, its 52 settlements took about 185 s, probably as gossip takes one change of the roster a second. Two rounds of collection then take 40 to 80 s.
That made 262 s, and it waits 240. It can still fail.
