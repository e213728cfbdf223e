Packages: index. Release: 0.3. Status: current.

# Parking at night, against late risers declining seats

**Problem.** Seats followed the last laptops awake, and then slept late with them. In `morning.json` at `a12b2de`, 27% of requests found no quorum with 80% awake again.
Ten homes whose last two to bed slept late lost 30 to 100% of their buckets for the morning.

No rule serves both ends of the night. The morning's laptops cannot tell whether the night's acknowledged a write, unless one of those is there. So the choice is what to give up.

A model with guessed habits ruled out the small changes. Morning refusals with nobody awake all night were 67% as it was, and the same with seven or nine seats; 58% with
never fewer than five; 38% if seats stop moving at half awake; and 63% if early risers are preferred, as the last awake still get the seats. Two designs were left, and both were built.

| Design | How | Commit |
|---|---|---|
| Declining | Each host notes how many were up before it on seven mornings. If that is usually over 40%, it gives its seats away at night. | `b763012` |
| **Parking** | The last seats sign an epoch that serves nothing and names the records' digest. Any one host with those records restarts it with a majority of 21 wardens. | `702a6e3` |

Both rank up to 60 homes, so that seats can find the laptops that never sleep.

## Weeks

`go test ./lab/indexsim -run TownWeek -town SEEDS -partitions N -v -timeout 0` runs the real servers and clients on a virtual clock, 30 times as fast as life. Two days go unmeasured, and then
seven. A quarter of laptops restart each night, and every partition is read and written every quarter of an hour. An hour is *lost* if the index refuses half a point more than three
sleeping copies would. No run lost an acknowledged write.

Parking is `6fdfa19`, which also has the floor of six seats that `b763012` lacks. 600 laptops: one seed of 32 partitions. 30 laptops: three seeds of 8.

| Laptops | Habits | Refused with 80% awake: parking | declining | Of all requests: parking | declining | Hours lost: parking | declining |
|---|---|---|---|---|---|---|---|
| 600 | 5% never sleep | 0 | 0 | 0.1% | 0.0% | 0 | 0 |
| 600 | all sleep, steady | 0.8% | 0 | 5.3% | 4.1% | 8 | 7 |
| 600 | all sleep, unsteady | 0.8% | **37%** | 5.3% | 10.1% | 8 | 11 |
| 30 | two never sleep | 0 | 0 | 1.2% | 0.4% | 0 | 0 |
| 30 | all sleep, steady | 6.8% | 0 | 6.0% | 4.1% | 9 | 9 |
| 30 | all sleep, unsteady | 14% | **40%** | 6.6% | 9.3% | 10 | 11 |

Declining is a little better while habits are steady, and is 55 lines. It fails badly when they are not, and on a first night, when no host has a history. Nobody knows the true habits,
so parking was kept. It did not retire trails or three-seat epochs, as had been hoped: a smaller cooperative still needs both.

## Thirty laptops

The 14% came from three mornings of 21, as a small town's partitions all fail together. So the next runs used 16 seeds of one partition, where the same code refused 4.4%. Traces showed two causes:

- **It parked too late.** Only a loss that nobody could replace counted. Six seats went on with six homes awake, and three then closed within a second. Now any loss counts.
- **It had too few carriers.** Only the four or five seats kept the records, and all slept late. Now every laptop that is awake takes a copy.

Together (`3d3f1e3`) they gave 1.6%. That is 4 refusals against 11, so it is a small sample. Steady habits then gave 0.8%.

With two that never sleep, these 16 towns lost three hours a day, where the first three had lost none. In one of them the two were in the same home, which cannot take a write alone.
That showed that "one in twenty" is true only of some sizes: a partition needs two such homes among those it ranks, or four from 40 homes, where only half are ranked.
`status` now asks by homes too (`a48f628`): 8 of 30, and 16 of 40 to 120. Those two are arithmetic, and were not simulated.

## Colluders

Deeper rankings let colluders who stay awake reach more partitions. Epochs of at least six seats (`513c3d2`) more than undo that for small groups. This is the share of partitions that they can take at night,
by arithmetic on 220 homes of equal weight. Before, they needed two of the first 15 homes; now four of the first 60; in both cases more than the honest homes awake there.

| Colluding homes | One laptop in twenty awake: before | now | None awake: before | now |
|---|---|---|---|---|
| 3 | 0.6% | 0 | 1.3% | 0 |
| 4 | 1.2% | 0.03% | 2.4% | 0.5% |
| 5 | 2.0% | 0.13% | 3.9% | 2.0% |
| 7 | 3.9% | 0.7% | 7.5% | **9.0%** |
| 10 | 7.7% | 3.1% | 14% | **28%** |

So the odds did rise for seven or more colluders where no honest laptop stays awake. A floor of eight seats would lower them, but then a partition needs five laptops that never sleep, and not four. It was not built.

## On real processes

| Run | Result |
|---|---|
| Ten homes whose last two sleep late, at `6fdfa19` | All 40 buckets answer with eight awake. |
| One day of `whole-days` in 360 s, 42 laptops in 39 homes, at `a48f628` | 707 of 5,598 requests found no quorum. Two laptops stayed awake, which is too few for that size. Refusals ended by the time that nine in ten were up, and there was no violation. |
| `morning.json` at full size, at `8257dc9`; not valid, as machines reached 98% of their processors | **Missed.** 2.5% found no quorum over the run, and about 5% with 80% awake again. The targets were 2% and 0.1%. |

The morning's refusals began before any lid opened, with 10 to 15% awake, and only four partitions parked. There 3% of the awake laptops close each second. A typical refusal had 7 of 12 seats asleep,
and in this workload the last to bed sleep to the end.

`TownMorning` refuses nothing in 128 partitions. To find what it lacks, its dusk was run with worse conditions, once each but the fourth row, which ran twice:

| Presence is late by | A fifth of messages are late by up to | Partitions stopped, of 48 |
|---|---|---|
| 1.5 s | nothing | 0 |
| 4 s | nothing | 0 |
| 1.5 s | 1.5 s | 0 |
| 4 s | 1.5 s | 2 and 4 |
| 4 s, and each lid cuts another host off for 5 s | 0.5 s | 8 |

No change had hung in those that were traced. From a lid to the next epoch took about 10 s, in which a quarter of the awake go, and so seven of thirteen seats do in a few partitions of a hundred.
That the real run failed in the same way is a guess, as it kept no debug logs. The simulated habits close lids far more slowly.

Not tried: seats that ping each other late at night and so need no hint; and parking when lids close too fast, which would save the morning but refuse for a fifth of this run.

## Growth to 50 homes on a starved machine: two pacings that failed

[Counting found the causes](index-overload.md) afterwards.

`lab/witness/check.sh BIN OUT 11 SEED` promises no failed request. At `b456417` it failed three runs of five, with 540, 1,114 and 6,536 refusals, around 45 to 50 homes.
The guess was that changes which could wait crowd out requests on busy processors. Two ways to put them off were tried on `58be45c`. Neither was kept.

- **Rest.** After a change of an empty partition, a host waits 40 times as long as it took. Seats that only missed a ping are replaced at that pace too.
- **Gates.** A healthy epoch takes no new seat until the roster has stood for 10 s, and is not frozen if its probe took over 0.5 s. Looks at empty partitions take a hundredth of a host's time.

Each run had four cores. Four ran at once, beside other tests, with their hosts' files on one disk or in memory. The runs on the disk were stopped early, so their counts, from the gateways' logs, cannot be compared.

| Build | Hosts' files | Seeds | Failed requests | Slowest request |
|---|---|---|---|---|
| Unchanged | disk | 202 | 20,862 in 8 minutes, and no recovery | |
| Rest | disk | 100, 101, 202 | 1,197, 879 and 1,028 in 3.6 minutes | |
| Gates | disk | 100, 101, 202 | 1,690, 1,198 and 163 in 3 minutes | |
| Unchanged | memory | 100, 202 | **none** | 3.0 and 2.5 s |
| Gates | memory | 100, 202 | **none** | 2.9 and 1.7 s |

So the disk is a likelier trigger than the processors. During the failing runs some task waited for it 88% of the time (`/proc/pressure/io`). Its load in the first three failures is unknown, and two passes do not clear a build that passed two of five before.

- In five of the seven failing runs, the first refusal was a write that found seats "being moved": a partition with records was frozen, and its change dragged. A probe writes nothing, so it cannot show a slow disk, while freezing and voting each wait for a commit.
- **The overload can feed itself.** The unchanged build still refused about 75 requests a second four minutes after the last home joined. It had begun epochs for seats that seemed silent or asleep, though no lid closed, and hearings (`jury.Jury.Hear`) took 24% of the sampled hosts' processor time.
- Rest made waiting dear. Every waiting partition is assessed again whenever its turn might have come, and `keepSeats` took 22% of the processor time in one sample, against 10% unchanged.

Not tried: putting off a healthy epoch's change while its seats' commits are slow, and bounding the hearings that a host holds at once.

The full-size `night` scene also missed: after 90% of lids closed and reopened within about 100 s, seats agreed in 68 s (limit 60) and service took 125 s (limit 120). Nothing was tried for that.

## Figures as the manual once gave them

These were measured on 0.5, unless they say otherwise or name a later mechanism. A command that begins with `-run` is of `go test ./lab/indexsim -v -timeout 0`, which runs the real servers and clients on a virtual clock.

### Weeks

Measured before 0.4, with at most 13 seats and no bench. `-run TownWeek`, with `-town 1 -partitions 32` at 600 laptops and `-town 16 -partitions 1` at 30. Habits are guesses, and a quarter of laptops restart each night.
An hour is lost if the index refuses half a point more than three sleeping copies would.

| Laptops | Habits | Refused with 80% awake | Of all requests | Hours lost a day |
|---|---|---|---|---|
| 600 | One in twenty never sleeps | 0 | 0.1% | 0 |
| 600 | All sleep, steadily or not | 0.8% | 5.3% | 8 |
| 30 | Two never sleep (in one town of 16, in the same home) | 0.4% | 2.2% | 3 |
| 30 | All sleep, steadily | 0.8% | 5.5% | 8 |
| 30 | All sleep, unsteadily | 1.6% | 5.8% | 9 |
