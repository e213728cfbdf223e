Packages: index. Release: 0.7. Status: current.

# Even epochs

**Problem.** [A write took one seat more](one-liar.md), but only where a bare majority might begin a narrower epoch. `one-seat-forgets` listed what that left: epochs of three or five seats, and of seven or nine in a large cooperative.
In any odd epoch, two reads or two changes could also share only the liar. And two fallbacks let a stalled change do without its proof.

## Every two quorums share two seats

`lab/swapmodel` had shown that already: among an even number no history is wrong, even if the liar teases readers. What was open was the cost.

These are the percentages of partitions that stop if a quarter of the homes go at once, by the hypergeometric law:

| Homes | Seats before | Stop | With one seat more | Seats now | Stop |
|---|---|---|---|---|---|
| 6 to 8 | 5 | 0 | 0 | 6 | 0 |
| 9 | 5 | 11.9 | 23.8 | 8 | 0 |
| 12 | 7 | 0 | 0 | 8 | 0 |
| 16 | 7 | 1.9 | 3.9 | 10 | 0 |
| 24 | 9 | 1.5 | 2.8 | 12 | 0.7 |
| 39 | 11 | 1.7 | 2.9 | 14 | 1.4 |
| 59 | 13 | 1.3 | 2.2 | 16 | 1.2 |
| 99 | 15 | 1.1 | 1.8 | 20 | 0.7 |
| 149 | 17 | 1.0 | 1.5 | 22 | 0.7 |
| 300 | 19 | 0.7 | 1.1 | 24 | 0.5 |

One seat more nearly doubles the stops, and three more win that back. Where every awake home has a seat already, nothing can: seven awake homes now outlast two sudden losses, and not three.

| Option | Why not |
|---|---|
| Five seats take four | Five homes would stop when two go at once, which a quarter of their laptops can be. |
| 26 seats or more, to halve the stops in a power cut | Each seat stores and checks every record. That is worth trying only in a run at full size. The format allows 32. |
| **Even sizes from six homes. An odd number above five takes a seat more for everything.** | Built. It deleted the write quorum, the report of a bare majority, and the showing of bare links. |

A liar could still have proposed five seats. So voters refuse that while six homes answer, and first ping any that presence calls asleep.

**Wrong guesses.**

- Voters took six seats at night for a proposer's trick, as they were fewer than an empty partition's eight less one. `TestANightIsServedThoughBedtimeTakesAMinute` failed by that.
- Four seats that never sleep carry seven, but not eight. So a shrunken epoch of which half never sleep drops two more.

## A stalled change keeps its proof

After 20 s voters went by plain Paxos, and after a minute they did without the proof of the start. The second is gone from epochs that are not narrow, and the first is rarely needed.

Merely refusing would have let a liar stop a partition for good. It proposes one value to three honest seats and another to two, and either may then have been decided. The seats cannot tell who lied, unless each ballot has an owner who signs.
`TestRivalsAreRuledOutOnlyIfNoneIsDecided` searches the new rule for a fork among four, six and seven seats. `TestSomeValueIsAllowedOnceEveryHonestSeatIsHeard` searches it for a deadlock. Both have only two values.

**Wrong guess.** The fallback to plain Paxos was deleted too, and no test failed. But two colluders could then stop a partition for good, against P60: one proposes two values to half of the honest seats each, and both fall silent.
To the seats that are left, that looks like one liar and an honest seat behind a cut. So the fallback is back, after ten minutes and only if the seats that answer allow no value. `TestTwoColludersStopNoPartitionForGood` needs it, and `two-epochs-follow-one` is its price.

That is no limit, as a third phase would end it. The next seats would serve only once a majority of the old ones had stored the decided link, so that any later majority has a seat which can show it.
A link with over three quarters of the votes could skip that round, as no rival can then have as many. It needs a state in which a host knows an epoch that may not serve yet, and was not built.

## Cost

The index has a quarter more copies from 150 homes up. These are from `TestScaleRequestCost`, one run. The figures in brackets are [the earlier run's](one-liar.md#a-copied-record-is-vouched-for).
Puts have since stopped carrying their ticket, so the bytes do not compare.

| Homes | Seats | A lone write's calls | Its bytes | Its median wait | A read's calls | Its median wait |
|---|---|---|---|---|---|---|
| 19 | 10 (7) | 22 (17) | 11,982 | 171 ms (188) | 9 | 53 ms |
| 40 | 16 (13) | 31 (27) | 17,949 | 171 ms (178) | 12 | 56 ms |
| 150 | 24 (19) | 43 (36) | 25,915 | 187 ms (194) | 16 | 65 ms |

A write that is left with a bare majority no longer waits for a change. A proposal has one signature more. From 13 to 19 homes, a sleeper's seat is replaced 8 s later than it was, as in any wide epoch.
A change from six seats to five first pings the sleepers, while writes wait. `TestAMorningOnASlowMesh` is nearer its limit: it passes on the gate's two seeds, but failed about one run in three on others, in several forms of this work. Its rate before was not measured.
Nothing ran at full size, nor the town's workloads.

On real processes among ten homes, once each, the laptop that forgets and the one that forks caused no wrong answer. Of 4,470 and 4,820 requests, 47 and 18 got 503. The other three kinds were not played again.
