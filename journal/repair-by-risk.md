Packages: repair, placement. Release: 0.7. Status: current.

# Places, and repair by risk

[The manual](../docs/contributors/repair.md) has the rules, and [the figures](repair-by-risk.md#figures-as-the-manual-once-gave-them) the results.

## Problem

A home of the target town sent about 510 GB a month while nobody used the system, and real losses needed 20 of them. Holidays cost 284, and one replacement moved five laptops' data.
[No single wait](repair-affordable.md) met both the aim for traffic and that for losses.

## Places

The ranking raced homes by their summed weight, and then a home's laptops. So each laptop that came or went moved its neighbours' volumes.

| Option | Why not |
|---|---|
| A flat race of laptops, by their keys | It moves only what it must, but ranks differently, so the upgrade would move everything. |
| Keep the two races, and freeze each home's weight | A change of offer, or a home's further laptop, needs a rule of its own. |
| A table of holders that settlements amend | It could move less for habits, but every node would replay its history at each start. |
| **A flat race, whose first draws are worked out from the two old races** | |

An exponential wait has no memory. So the home's time, plus a laptop's lag behind its home's winner, is an independent draw for that laptop. The old ranking is thereby a flat race already, and needs only its weights recorded.
The upgrade moves nothing, except that scarce steady laptops now serve whole groups: 7% at worst, with a fifth of them steady.

| Each change alone, in laptops' worth | Before | After |
|---|---|---|
| A vacant place counts as gone: the revocation | 1.63 | 0 |
| The heir has the same draws: its joining | 1.84 | 1.00 |
| It is presumed steady: its first week | 0.51 | 0 |
| The steady share moves in steps: a change of habit | 1.55 | 1.41 |
| A newcomer has its own draw: growth, in copies of each block | 5.4 | 3.2 |

A keeper may add the new laptop first. If it then jumped to the vacant place days later, that would move three laptops' worth. So after an hour it announces that it keeps its own.
Three holders take 6 µs to rank, against 2 before. Long rankings are now remembered.

**A mistake.** Places first had fields of their own in the weekly settlement. A device of 0.6 then found another ID for it, stopped following the chain, and never said that it needed an upgrade. `TestACooperativeUpgradesOneLaptopAtATime` showed that.
They now travel in a list that 0.6 carries and ignores.

**I expected habits to fall to about 1.1.** Neighbours were only a tenth of it. Where each volume has just one steady holder, a change must move at least 1.0.

**Growth cannot reach 2.** If new data is spread evenly, an old laptop must shed as much as it takes in, which is three copies of each block in all. To do better, a third of all new copies must go to laptops that are still filling.
Writers could steer single volumes so. But a stripe lies on 48 laptops at random, so they cannot steer groups. Leaving old copies where they are saves nothing either, as their disks then fill.

## Waiting

The stand-in decides, block by block. Deciding for whole volumes would be simpler, but one upload without rows would then have 6 GB copied.

| Policy | GB a month for laptops that came back |
|---|---|
| Copy everything at the verdict | 210 |
| Wait while one holder is away, but copy to two stand-ins if two are | 50 |
| **With two away, only the first stand-in copies** | 37 |

The first two follow 1,024 volumes, and the last 4,096. Of the 50, about 21 were for the night: steady laptops have room for only two or three rows of a stripe, and each dark volume needs one.
One further row is kept for a steady laptop that strays. Without that margin a group would fail on four nights in ten, by arithmetic, so it stays. At 85% full, the 37 become 91.

Waiting makes a loss two to ten times as likely as copying at once would **with the same rows**. Both are far below the 2.6% of three copies alone. An announced absence lets no bare block wait, as that would add about a tenth to its risk, by arithmetic.
A keeper's word that a laptop is dead is its revocation, which now costs no more than a verdict. So there is no second command for that.

**A bug that a test found.** With two holders away and the first stand-in asleep, the second counted on the first, and the third on the second. The last holder asked the first two in one round, and so told the second nothing of the sleeper.
It now does (`TestWhatIsDownToOneCopyGetsASecondAtOnce`).

In the real run, the second loss made stripes lack two rows, and all 80 MB were gathered to make them again. Among 28 laptops each has a row of most stripes. The model's town has 8 rows on 800.

## A return

Twelve real laptops handed on 61 volumes of tiny blocks to one with the lab's spinning disk. Before, that disk was 95 to 98% busy at 40 blocks a second, and a cold read waited up to 0.7 s.
With batches and rests it was 38 to 42% busy at 19 blocks a second, with one flush a second, and a cold read waited up to 0.15 s. So handing on takes twice as long. What saves the hours is that a holiday now copies a sixth as much.

## A dead home

A third of its volumes had their steady holder there, so they have no source until morning. They then take five or six hours, on the slowest lines. No order of copying helps if the night begins at once. Rebuilding them from rows would send 16 times the bytes. The aim of 12 hours is missed, and the effect on live requests was not measured again.

## Garbage by block

This was not built. Stray blocks are now [avoided](bug-moved-block-stays.md) where a host can stand in.

| Option | Why not |
|---|---|
| The writer signs a retraction, which is stored and copied like a block | A device could then destroy what it has written, past any lock and the 30 days. No device can today. |
| Records list each upload's volumes | It is right, but it changes the index's table of uploads, and every path that rebuilds a record. |
| Only an upload with strays is named by a hash of its ID and each true volume. A holder asks for that once the plain ID is unopposed. | It costs nothing in the usual case, and is the one to build. Quotas, spare copies, rows, undo and restores must all ask the same way, and one that did not would lose data. |

## `status`

With all laptops but one off, it took 36 s among 80 and 217 s among 2,400. It called each silent laptop again for its survey of the index, and waited for each of the member's questions in turn.
It now passes the silent ones on, and asks once for the list of buckets beside its survey. That took 7.1 and 10.7 s on busy cores, and the survey has since been bounded at 6.5 s.
If the list answers and another bucket is stuck, the check of the data can still take 40 s.

## Figures as the manual once gave them

### Upkeep

These models run the product's placement and its policy of risk on that town. The rates of absence and loss are guesses.

`keyroute-lab moves` counts copies in units of what one laptop holds, for 24 laptops.

| | Level 3 | Level 4 | Aim |
|---|---|---|---|
| A replacement: the verdict; the revocation; the new laptop | 1.00; 1.63; 2.35 | 1.00; 0; 1.00 | 2.1 in all |
| The same, if the new laptop comes before any repair | 2.57 | 1.00 | 1.1 |
| One change of habit | 1.55 | 1.41 | |
| Copies of each block while a store grows from 3 homes to 300 | 5.4 | 3.2 | 2: **missed** |

`keyroute-lab upkeep` plays one year on one seed. Each home takes three weekends and a holiday of ten days, and a quarter of the laptops are lost and replaced.
Traffic at rest, which is about 45 GB, comes on top. With it, the aim of 100 GB is **missed**.

| GB that a home uploads in a month | Mean | 95th home in a hundred |
|---|---|---|
| Laptops that came back; with `--no-waits` about 210 | 35 | 76 |
| Lost laptops; their replacements | 16; 23 | 33; 52 |
| Spare copies and rows, with 1% of the data replaced each month | 23 | |
| In all, with `--sample 16384` | 97 | 153, without the last row |
| With disks 85% full | 154 | 304, likewise |
| An August that has half of all holidays; the aim of 200 is **missed** | 254 | 560, likewise |
| More, if each laptop changes its habit once a year; if 300 join | 89; 25 | |

The last three rows follow a part of the volumes, which makes homes seem less even than they are.

| Chance in a year, from the same command | Copying at the verdict | Waiting |
|---|---|---|
| That some volume loses all three copies | 2.6% | 22% |
| That an object is lost, with disks 75% full; the aim is 1% | 0.0000001% | 0.000001% |
| The same, 85% full | 0.05% | 0.11% |

Those take homes to fail apart, and all large objects to be striped. One that was stored without rows does not wait, and keeps the chance of its volume.

On half of each uplink, the largest home's 4.4 TB have three copies 7 to 8 hours after its revocation by day. Across a night that takes 13 to 15, and the aim of 12 is **missed** (`keyroute-lab repair`).

One run of 28 real laptops in 22 homes, on loopback with 80 MB and a `repair_wait` of 40 s, sent these required copies:

| In units of what the laptops held | Model | Run |
|---|---|---|
| A holiday and the return, with no second holder away and no steady laptop | 0 | 0.00 |
| A dead laptop; its heir | 1; 1 | 1.00; 1.00 |
| A laptop that is revoked and replaced within seconds | 1 | 1.28 |
| A dead home, of whose blocks stand-ins had a fifth as spare copies | 1, less those | 0.81 |
