# One altered seat changes no answer

**Problem.** Two majorities may share one seat, seats trusted a proposer to run Paxos, and they copied any signed record. So one altered laptop could make reads stale, fork an epoch, leave a write out of a change,
and with a stolen device overwrite, backdate or hide a lock. Each had a test that was expected to fail. Three rules were modelled and then built, all from level 4.

The models and the figures from simulation are one run each, on busy cores. Nothing here ran at full size.

## A write takes one seat more

Records are signed, so a liar can only withhold one. It is enough that each write shares two seats with each read and each change.

`go test ./lab/swapmodel -run Lying -v -seeds 20000` plays plain writes, conditional writes, reads and changes of seats. Five seats, unless it says otherwise:

| The liar | Rule | Wrong histories, of 20,000 |
|---|---|---|
| forgets | majorities | 1,022 |
| forgets | both rounds of a write take four | 0 |
| forgets | the same, but a conditional write goes by a record that three have | 65 |
| forgets, and counts for readers who meet an unfinished write | writes take four | 17 |
| the same | three of four seats | 0 |

The third line was a wrong guess: it seemed enough to raise the two rounds. But a writer that finds its own record on a bare majority reports success. So a conditional write now settles on a write quorum too.
The fourth line is still open. Ending it takes a seat more in every read, and then 2.9% of partitions of 19 seats stop when a quarter of the laptops go, not 0.9%, by the binomial law.

**Where it applies.** A write that is left with a bare majority waits for a narrower epoch, so that majority must be allowed to begin one. That holds from 11 seats, and under 40 homes from 7. No more partitions stop for that reason.
For five seats it was tried: 18 more tests of the index failed, most because they script a write to three. It would also shrink five seats to three at each second lid, and three have no protection at all. It was not taken, so the row stays open.

**Cost.** If a quarter of the laptops go at once, 2% of partitions of 19 seats are left with exactly ten. With no presence hints, a write there took 2.7 to 4.5 s in `TestAWriteThatLacksOneSeatHasTheSeatsChanged`, of which pings take one.
Reads go on meanwhile.

`TestScaleRequestCost`, before and with all three rules. The ticket in a put is no larger.

| Seats | A lone write's calls | Bytes sent | Median wait | All processors' time, on busy cores |
|---|---|---|---|---|
| 7 | 14 to 14 | 8,011 to 8,011 | 109 to 124 ms | 8.6 to 9.9 ms |
| 13 | 23 to 24 | 17,608 to 17,804 | 119 to 121 ms | 19 to 23 ms |
| 19 | 32 to 33 | 30,216 to 30,412 | 126 to 128 ms | 34 to 39 ms |

A read's calls and median wait did not change. Other changes of 0.7 lie between the two runs too.

## A change carries its proof

`TestALyingProposerHasOneValueDecidedAtMost` tries every way in which one seat can propose two values under four ballots, with the product's own rule.

| Voters ask for | Votes that decide | Two values decided |
|---|---|---|
| nothing | 5 of 5 | yes |
| signed promises, judged as Paxos does | 5 of 5 | yes: the liar says that it has accepted the second value, later than anyone |
| signed promises, and two seats' word for a later value | 4 of 5, 3 of 4, or 4 of 6 | no |
| the same | 3 of 5 | yes: half of the honest seats sign each |

Writing that model showed that a seat would accept two values under one ballot. Reading the hearings showed worse: six votes made any host believe a link, even one that knew that the epoch had 19 seats.

The last line needs no fault in the network, as a proposer chooses whom it asks. The options were:

| Option | Why not |
|---|---|
| A change takes one seat more | It triples the partitions that stop. |
| A third phase, in which voters see each other's acceptances | A bare majority of those can be split in the same way, and reads wait a round trip longer in every change. |
| Each voter asks its neighbour in a ring | Every change pays for it, and mostly waits for the very seat that has gone. |
| **A host that is shown a bare majority's link asks the seats that did not sign** | Built. It costs nothing if one more seat has voted, and a proposer waits up to half a second for that vote. |

The start is proven by the same promises: a majority had just those records while frozen. A voter that compared the start with its own records alone would refuse an honest value for ever, if a failed write had reached it late.

**Cost.** Each promise is about 200 bytes, so a proposal to 19 seats grows by 2 KB for each voter, and so does the commit of its vote. Each seat signs once or twice more, and checks ten more signatures. There is no further round trip,
unless the seats that stay are no majority. A change waits for a leaving seat to take the records if every majority needs that seat. Rival values with one seat each can cost a bare majority 20 s.
In `TestScaleFirstRead`, the median of 66 moves was 9.55 s before and 9.54 s after, most of which is the wait for further lids.

## A copied record is vouched for

The same model, with a liar that forges and forgets:

| A seat copies a record if | Wrong histories, of 20,000 | Changes that wait, of 3, 5 and 7 seats | Stored for each record |
|---|---|---|---|
| it is signed | 18,011 | none | nothing |
| two seats have it | 0 | 41%, 23%, 11% | nothing |
| the same, but if in doubt it is taken | 15,537 | none | nothing |
| the same, but if in doubt it is left out | 3,338 | none | nothing |
| it has its ticket, which is stored for good | 0 | none | about 1.1 KB at 19 seats |
| **two seats have it, or it has a ticket of this epoch** | 0 | 0.5%, 0.3%, 0.1% | nothing |

The waits are from 3,000 histories with no liar, in which every change hears only a bare majority while writes are under way. That is far harsher than a real day, and only compares the designs.
The last design's few waits came from seats that had copied a record and not its ticket, so the product stores a ticket that it has checked.

A ticket for good would triple a record of 541 bytes, and a new seat would check ten signatures for each. It would also need every past epoch's seats, and [old records have none](checking-copies.md).
The design that was built needs no proof for old records, as an epoch begins with them on all its seats. It adds nothing to a record's row or body, and its question needs only the stamp and the print.

**What went wrong at first.**

- Asking a second seat added a round trip to each copy in a change, and `TestSleepingSeatIsReplaced` missed its 3 s. The source now sends up to 8 KB of tickets with its latest writes.
- A proposer with a failed write from before level 4 could get nobody to take it, and its change took 12 s. It now gives such a record up once a frozen majority has refused it.
- The history joined whatever any seat listed, so a liar needed no copy at all to mislead an undo.
- Rebooted seats first counted against a record, with one seat to spare. But four old disks of five then outvoted the one good one, once its ticket had left the ring. An honest fault must lose nothing, so such a record is taken.
- In a busy bucket, a failed write outlived its ticket before the seats compared digests, and the checker found one seat apart a minute later. A record that the seats disown now ends the epoch, once that has lasted 15 s.
- A mirror takes some records from other seats than its source. Counting the source as their first holder would have let one liar be both.

**Cost.** A seat writes a ticket of about 110 bytes for each seat of a majority with each write or batch, into a ring of 1,024. That is up to about a megabyte for a partition, and more for large batches.
A whole copy asks a second seat about each record, in about 70 bytes. In `TestScaleSeatMove`, a copy of 49,000 records went from 34.3 s and 22.5 MB to 37.3 s and 26.0 MB, and one of a day's writes from 4.0 to 5.0 s.
A move to a standby stayed at 1.9 s. The second seat's disk also looks each record up, which was not measured on a cold one.
From four seats up, a change now waits 20 s if a record has one holder and no ticket, and too few seats answer to disown it. That takes a bare majority, and a write that is over 1,024 writes old or lost its ticket to mending.
If its writer has been revoked, it waits for the silent seats. Among five, that lasts for good if two homes are lost.

**A partition that stopped for good.** At first such a change waited without end, and a start always needed a majority with one digest. The checker's `rise` then left four seats, all up, with three digests and no next epoch.
Two had records that the others refused, most likely failed writes from before there were tickets. I had thought such records too rare to meet twice. Now a frozen seat sheds what a majority lack, a change takes what nobody can judge,
and after a minute with no majority on one digest the voters go by the older rule. Each of the last two gives a patient liar a way in. `TestRecordsThatNobodyCanProveStopNoChange` has six such cases, which take 6 to 25 s.

**Left open.** A parked partition is copied by its digest, which covers no bodies. Only a digest of the bodies would end that, and the two bodies of a write that was signed again stand in its way.
After most seats have rebooted, only a ticket for every record would tell a forgery from the last true copy.

## One seat that stalls

A seat's claim to be changing the seats was believed for two minutes, even if the partition served nothing. It now counts for 20 s there. A voter also refuses to park while the seats that never sleep can serve by themselves.
To refuse whenever enough *candidates* never sleep was not built: a voter does not know which of those lack the records, and would hold an honest parking up. A liar can still cost each change 20 s.

## On real processes

`sudo go test ./lab/hostile/liar -v -timeout 1h -lies all` has the checker play `swaps` among ten homes, with kills, freezes and cuts. One laptop lies for 45 s, and freezes each of its epochs every 8 s. Each was run once, on four crowded cores.

| The laptop | Its lies | Requests | Got 503 | Wrong answers |
|---|---|---|---|---|
| forgets | 6,442 answers | 4,446 | 6 | none |
| forges | 8,843 answers, at most | 5,780 | 47 | none |
| forks | 96 proposals, of which 55 got a majority | 5,512 | 128 | none |
| leaves writes out | 112 proposals | 6,716 | 15 | none |
| stalls | 1,678 answers | 6,449 | 42 | none |

With the rules taken out, the forger's records became current, and over 2,400 GETs failed before the run was stopped. But **the laptop that forgets caused no wrong answer even then**, in `swaps` or in `half-written`.
On loopback, a write seldom misses three seats of seven for long enough. So that run shows only that the rule does no harm, and the simulated test shows that it works. The other three were not run without their rules.
