Packages: index. Release: 0.7. Status: current.

# One altered seat changes no answer

**Problem.** Two majorities may share one seat, seats trusted a proposer to run Paxos, and they copied any signed record. So one altered laptop could make reads stale, fork an epoch, leave a write out of a change,
and with a stolen device overwrite, backdate or hide a lock. Each had a test that was expected to fail. The rules were modelled and then built, all from level 4.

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
| two seats have it, or it has a ticket of this epoch | 0 | 0.5%, 0.3%, 0.1% | nothing |
| it has its ticket, which is stored for good | 0, but 49 of 3,000 if the liar also shows failed writes of earlier epochs | none | about 1.1 KB at 19 seats |
| **two seats have endorsed it, and the epoch did not begin without it** | 0 of 3,000, even then | none | 153 bytes |

The waits are from 3,000 histories with no liar, in which every change hears only a bare majority while writes are under way. That is far harsher than a real day, and only compares the designs.

The fifth line was built first, with a ring of 1,024 tickets. It could not judge a lone record whose ticket had gone, and to wait would have stopped partitions for good.
So it took such a record after 20 s, after reboots, among three seats and in a parked partition. Each of those let a forgery in.

A ticket for good looked like the cure, and is none. It is given before the record exists, so it does not cover the contents: a thief could sign others under any ticket that his device ever had.
It also says nothing of whether the write failed, and that of a batch is as long as the batch. An endorsement covers the whole record, and is the same size among 4 seats and 20.

| Option for getting it | Why not |
|---|---|
| With the promises | The record is sealed under its stamp, and two seats' promises do not show the majority's locks. |
| With the acknowledgements, and sent round afterwards | A seat may be left alone with the record before that, and bodies never change. |
| A digest of the bodies, in place of it | It covers only an epoch's start, so a sleeper could check nothing that has been written since. |
| **In a round of its own** | Built. |

Two laptops that collude can endorse what they like for an earlier epoch, whose seats nobody keeps. So such an endorsement counts only if the seats cannot tell.

[Old records have no proof](checking-copies.md). The first strict epoch gives them to all its seats, and a host that lacks one waits for a second holder. In the morning that may be a second carrier.

**What went wrong at first.**

- Asking a second seat added a round trip to each copy in a change. An endorsement of the present epoch needs no question.
- The history joined whatever any seat listed, so a liar needed no copy at all to mislead an undo.
- Rebooted seats first counted against a record. But four old disks of five then outvoted the one good one.
- A mirror takes some records from other seats than its source. Counting the source as their first holder would have let one liar be both.
- The outline left out the consent in a closing's outcome, which the ticket covers, so no bucket could be deleted.
- Once its liar hoarded, the model found two wrong histories in 3,000. It lacked two rules that the product has: a conditional write is repeated only in its own epoch, and a seat vouches for one body, not for a stamp.
- A seat that does not endorse saw a pause of two round trips in each write, and so no stream of writes.

**Cost.** A write has a third round, to the three nearest seats, of which two must answer. It needs no commit.

`TestScaleRequestCost`, one run before and one after:

| Seats | A lone write's calls | Bytes sent | Median wait |
|---|---|---|---|
| 7 | 14 to 17 | 8,011 to 11,113 | 124 to 188 ms |
| 13 | 24 to 27 | 17,804 to 22,604 | 121 to 178 ms |
| 19 | 33 to 36 | 30,412 to 36,901 | 128 to 194 ms |

Reads did not change, and no quorum did, so no more partitions stop.

For a new small object, the round now [runs beside its block](small-jobs-and-seeks.md).
A whole copy asks a second seat about each record of an earlier epoch, in about 70 bytes. In `TestScaleSeatMove`, that took a copy of 49,000 records from 34.3 s and 22.5 MB to 37.3 s and 26.0 MB.

## A revocation reaches later seats

`device revoke` counted the seats that said they had heard, in the buckets of the member's list.

| Option | Why not |
|---|---|
| Count one seat more | It mends the liar, but neither later seats nor unknown buckets. |
| Voters pass their roster on to the next seats | A parked epoch's wardens sleep, and a liar can bring them the chain without the roster. |
| An epoch names a digest of the revocations | A host that knows more cannot tell that it knows those. |
| **An epoch lists the device** | Built. The votes carry it on, and the change also ends every ticket and endorsement that the thief has gathered. |

**Cost.** Nothing if every laptop confirms. Otherwise one round in each of 1,024 partitions, a change of seats in those that the member can reach, and 37 bytes in their epochs for 30 generations.
The command now fails while any partition is parked or stuck, as that may have a bucket which the thief has accepted.

## One seat that stalls

A seat's claim to be changing the seats was believed for two minutes, even if the partition served nothing. It now counts for 20 s there. A voter also refuses to park while the seats that never sleep can serve by themselves.
To refuse whenever enough *candidates* never sleep was not built: a voter does not know which of those lack the records, and would hold an honest parking up. A liar can still cost each change 20 s.

## On real processes

These runs came before endorsements. With those, the forger was played once more: of 3,686 requests, 21 got 503, and no answer was wrong.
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

## Figures as the manual once gave them

These were measured on 0.5, unless they say otherwise or name a later mechanism. A command that begins with `-run` is of `go test ./lab/indexsim -v -timeout 0`, which runs the real servers and clients on a virtual clock.

### A request

`-run ScaleRequestCost -scale`: the index's part of 500 small requests, over 20 Mbit/s and uneven lines. A write is three rounds.

| Seats | A read: calls, bytes sent | p50, p99 | A write: calls, bytes sent | p50, p99 |
|---|---|---|---|---|
| 7 | 7, 1,400 | 48, 65 ms | 17, 11,100 | 188, 296 ms |
| 13 | 10, 2,000 | 56, 70 | 27, 22,600 | 178, 292 |
| 19 | 13, 2,600 | 63, 121 | 36, 36,900 | 194, 301 |
