Packages: index. Release: 0.7. Status: current.

# A change of seats under a stream of writes

**The problem.** A change held a hot bucket's writes for 4 s on real processes. The aim is 1 s.

## The driver first

`Change` mixed rules with tuning. `seat.Course` is now the state machine of the phases, and `reconfig/policy` has whom to ask and how long to wait. It can only delay or choose.
Each phase's calls still block in `reconfig`. A machine that takes every answer and timer as an event was not built: the copies inside a phase are long loops of their own, and would have stayed outside it.

`TestWhims` gives one question in four a random answer. No answer of the index was wrong under it. The one rule that had to move out of the tuning is that a founding waits for all whom it has asked.

## Where the time went

`go test ./lab/indexsim -run ScaleChange -scale -hot-homes 150 -hot-changes 7 -trace -v` has 19 seats, 100 writes a second, and commits of 60 to 240 ms. The delay is that of the unluckiest write, beyond the usual 370 ms.
These runs had a stand-in for signatures, which take no virtual time.

| | Freeze | Merge | Install | Vote | Delay: median, worst |
|---|---|---|---|---|---|
| Before | 420 ms | 290 | 580 | 290 | 2.47, 2.75 s |
| Seats drain, and newcomers copy early | 620 | 0 | 0 | 370 | **1.44, 1.79 s** |

The phases are of the first change. The freeze went ahead of the writes that were queued for each disk, so every seat was frozen with other records. Now a seat holds new writes up, waits two round trips, and stores its promise behind the rest.
Newcomers copy once the proposer is frozen, and their mark shares that commit. The three were not measured apart. With seven seats the delay is 1.0 s.

On real processes, with 2,500 requests a second of which 100 are writes, two runs with two lids each had a PUT's p99.9 at 1.8 and 2.0 s, and its median at 0.4. So **the aim is missed**, by about half a second.

## What is left

Three commits in a row: the last writes on the slowest seat, the vote, and the next epoch.

| Option | Verdict |
|---|---|
| Name the slowest seats before they have the records | No. The rules for old disks count on each named seat having had them. |
| Promise on disk beforehand, and stop writes in memory | No gain after a drain, as the last writes need that commit anyway. |
| Send the last records with the order | Not built. It puts about 1 MB on the proposer's line, for records that the seats have in their queues. |
| Serve the next epoch before it is stored | Not built. It would save one commit, but the store shows only what is durable. |

## Very slow disks

`TestGrowthOnSlowDisksFailsNoWrite` has commits of 3 s. A change then takes 20 s or more, rivals stop waiting for it, and writes run out of patience.

| Build | Runs with a refused write |
|---|---|
| Before the drain | 1 of 6 |
| With it | 0 of 6 |
| With even epochs too, and other changes of that hour | 6 of 8 |
| A freeze also waits for late seats as long again as the quorum took | 3 of 8 |

Those are few runs. The rest of the time goes to giving the records to seats that leave, whose word the proof needs. `growth-refuses-a-write` stays open.
So does `quick-bedtime`: with commits of 6 s, its test's stores refuse the freeze as stalled.
