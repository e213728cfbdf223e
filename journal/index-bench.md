Packages: index. Release: 0.5. Status: current.

# A bench of laptops that stay awake, and up to 19 seats

## The problem

Up to 0.4 the seats walked down the ranking as lids closed, and each newcomer copied the partition while the change waited. At dusk every epoch also grew from 7 seats to 13.
A model had a million records down for 3.4 hours on their first night, and 106 holders after two weeks. With a full store, a fifth of `long-night` [found no quorum](lab-night-baselines.md).

**Why `power-cut` scored 68% at a tenth.** I ran it again and got 68.43%. Thirty homes had five seats, and 19 of the 68 awake laptops go at once, among them the largest home.
Three of the four preview buckets lost three seats, and those four carry over half of all requests. Two of the three stayed down to the end, after the power was back: a returning seat has rebooted, so it took four disks of five,
and the other two were the lost home or asleep. That second stop was 4,603 of the 10,990 refusals.

## What was built, and each part's gain

| Change | Alone, it gave |
|---|---|
| A change waits for no copy | With copies that never end, each of four lids is answered within 7 s, and the partition parks (`bench_test.go`). Before, a change waited up to ten minutes. |
| Up to 19 seats and two standbys, with no growth at dusk | `power-cut` at a tenth, where no habits are known: 68.43% to 87.72%, one valid run each. Every bucket now came back with the power. |
| The bench favours laptops that stay awake | Five million records, a third awake: 0.6 hours down without habits, and none with them (modelled). |
| No new holders late at night | Holders after 14 nights: 51 to 27 with one laptop in twenty awake, and 91 to 37 with none (modelled). Where none stays awake it parks earlier: 7.6 hours down, against 7.0. |
| Those who never sleep are left the majority | The bedtime of one minute stopped 19 of 384 buckets in 0.4, 1 of 336 with the bench alone, and none of 480 with this. |

At a tenth, 7 buckets of `power-cut` still stop for the 100 s of the cut, with 6 of 11 seats gone. Two of them are preview buckets. So the aim of 98.5% is missed at that size, and no larger one was run, nor one with a full store.
When ten laptops lose power and eight return, all 30 buckets now answer after 7 s.

## A fast bedtime

`TestTownBedtime` closes two lids in three within a minute, with commits of 150 ms. Its partitions are small, so copies take no time. The last two rows had `townHintDelay` edited to 4 s.

| Town | Before (`539ca421`): refused, seats moved in a partition | Now |
|---|---|---|
| 600 laptops, habits known; one town of 64 partitions | 0, 14.5 | 0, 1.7 |
| The same on a first night | 0, 15.7 | 0, 6.4 |
| 60 laptops, a first night; six towns of 24 | 3.5%, 7.8 | 0, 8.7 |
| With presence 4 s late; five towns of 40 | 17.2%, 6.2 | 10.1%, 7.2 |
| The same, once wide epochs do without late seats as large cooperatives' do | | 1.9%, 8.1 |

**`long-night` with a full store is not confirmed.** Both tries were at a tenth, with a third of the records, on five cores that other work kept full. In the first no bucket could be made.
The second refused requests before any lid had closed, and disks missed their 5 s. Few epochs then changed in time, and nearly all of the night was refused, so I stopped it. It shows at least that starved hosts still lose a first night.

## Sudden loss

| Candidate | Stop when a quarter go | A read: bytes, p50, p99 | A write | Verdict |
|---|---|---|---|---|
| 7 seats | 7% | 1,400, 48, 63 ms | 8,000, 109, 125 ms | |
| 13 seats | 2.4% | 2,000, 56, 63 | 17,400, 118, 148 | |
| **19 seats** | 0.6% | 2,600, 63, 137 | 29,700, 126, 166 | Kept |
| 19 voters, of which 7 keep records and a request takes 6 | about 0.7% | 1,400, 64, 215 | 9,100, 136, 306 | Lost |

The first column is arithmetic, but for the modelled 0.6%. The others are from `TestScaleRequestCost`. The loser is the commit "Try voters that keep no records", which has only its requests and its quorum rule.
A voter without records cannot say which writes were acknowledged. So nearly every holder must take each request, and any two slow ones delay it. Worse, two holders are then enough to say what a change inherits, and three homes must capture nothing.
Voters that keep only stamps were not built. Each would still need the signed record and its ticket, or a liar could feed it stamps, so they would save disk and no bytes.

**What 19 seats cost the evening.** `town-evening --scale 0.25 --disks --duration 100s`, alternately on a quiet machine with 32 cores. The new build was altered to give those 75 homes 19 seats, and not their 15. All six runs were valid, and none lacked a quorum.

| Build | On time | Late requests, of about 50,000 | HEAD, p50 and p99 | Index bytes; all | Laptops' cores |
|---|---|---|---|---|---|
| 7 seats (`539ca421`) | 99.73, 99.85, 99.85% | 61, 64, 53 | 68, 155-163 ms | 440 MB; 8.6 GB | 5.0-5.4 |
| 19 seats (`29703096`) | 99.72, 99.75, 99.84% | 133, 73, 70 | 76, 190-200 ms | 890 MB; 9.1 GB | 7.1-7.7 |

The scores overlap, as sleeping copies vary more. But every run had more late requests: about 0.03 points, and 0.15 in the worst. Lids closed 3.6 times as fast as in the whole workload, and a laptop had four times its seats.
So some of that cost may be the changes', which I did not separate from the requests'. **If a run at full size shows it too, cut `widerFrom` short.**

## Colluders

| Option | Result |
|---|---|
| Those who stay awake come first | Three who say so would have three of five seats everywhere in a small cooperative. So the first five places go by lot, and the jury ignores habits. |
| A floor that rises with the number who say so | Not built. Colluders avoid it by saying nothing, and are seated as the night's reserve. |
| Never under ten seats where few stay awake | Not built. It would mend the column in which no honest laptop stays awake. But on a first night, with no habits known, it needs six seats awake and not four. |

With one honest laptop in twenty awake, every row is a little under the old one. With none, the figures are as they were, so that column misses the aim.
The old table assumed that voters insist on every honest home, but they let a proposer pass over three. The manual now gives both. In 0.4 a liar could cut 13 seats to any six, so that hole was wider.

## Mornings

A majority of 21 wardens is awake in only about two partitions of three when 60% of laptops are. No quorum does much better so near a half. In the model, 59 wardens took 51-63% to 74-85%, and 86-88% to 96-100% with 70% awake.
That is about ten minutes a day, for nearly three times the votes at the hour which [has collapsed before](index-mornings.md). It was not built. The aim of 60% is missed, and the manual now says what holds.

## Wrong guesses

- **That a wide epoch may always wait 8 s.** The wait also put off the cut to a lasting majority, and one bedtime of about 250 still stopped a bucket. That cause is from reading, as no run with logs failed.
- **That one awake standby is cheap.** Late at night each soon sleeps too, and the next is called in. That alone doubled the holders.

## Partitions that stuck after a successor's vote

A power cut can interrupt a change which a seat has voted for. The survivors must finish it, even if it names the lost laptop, and the new epoch is stuck. The survey looked only at the present epoch, so the vote left such partitions out.
`TestAPartitionThatIsBoundToBecomeStuckIsFoundAtOnce` plays that, and the survey now looks at the votes too. The run that first showed it kept no logs, so that it had this cause is an inference.

## Tests that changed

Scenarios with 10 to 19 homes now have seven seats. Their majorities went from three to four, and their spares moved down the ranking. Those that need a whole epoch of spares got 14 homes, or nine, where five seats remain.
`TestAChangeEndsWhateverEarlierBallotsHaveLeft` went from 48 homes to 19, to keep its seven seats. Tests that let a laptop become tireless by waiting now announce its habit.
`-guards` showed that two tests had stopped catching their guards, and both were mended. No spin model changed, as no rule of a quorum did.

## Figures as the manual once gave them

These were measured on 0.5, unless they say otherwise or name a later mechanism. A command that begins with `-run` is of `go test ./lab/indexsim -v -timeout 0`, which runs the real servers and clients on a virtual clock.

### Nights

`go run ./lab/nightmodel -tireless T -records R`, with `-known` where habits are known from the first noon. It models 60 partitions among 600 laptops for 14 days, with the real planner, guessed habits and copies of 1 MB/s.
It drops no copy, so its holders include the former bench, which a host gives up after seven days awake.

| Never sleep | Records | Habits | Hours down: first night | 14th night | Laptops that have held a partition |
|---|---|---|---|---|---|
| A third | 5 million | known | 0 | 0 | 29, of which 21 are the bench |
| A third | 5 million | learnt | 0.6 | 0 | 29 |
| One in twenty | 5 million | known | 0.1 | 0.1 | 27 |
| None | 50,000 | | 7.6 | 7.6 | 37 |

Where none stays awake, 50 to 75% of partitions serve when 60% of laptops are up again, about 90% at 70%, and 96 to 100% at 80%. That **misses** the aim of 60%, as the holders miss that of 25.

### Sudden loss

`go run ./lab/nightmodel -odds 300 -tireless 0.33`, with 220 homes.

| Share of partitions with records | By day | At night, with a third awake |
|---|---|---|
| That stop when a quarter of the homes go at once | 0.6% | 2.1% |
| That serve when all that are awake reboot, and 70% come back | 92% | 86% |

The aims are under 1% and 90%, so the night **misses** both.
