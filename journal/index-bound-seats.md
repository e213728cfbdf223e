Packages: index. Release: 0.4. Status: current.

# A partition that never ended its epoch

**Problem.** In the full-size `night` scene at `6d2ee7b`, one partition of 1,024 refused every request for the six minutes that we watched, with every laptop awake and
the machines idle. Its twelve seats made 62 attempts that reached a vote. Each was refused: "the proposed seats pass over better-ranked hosts that are ready".

**Cause.** We read the index files of seven of the seats. Two had accepted a good choice in round 7. Four had accepted a later one, made while few laptops were up, which had since gone stale.
Voters refuse a stale choice for as long as they see a quorum that is not bound to it, and they count seats bound to a good choice in that quorum.
A proposer could only avoid *all* seats that had accepted anything, which left no quorum. So it inherited the stale choice again. Its other way out, to leave out seats at random, almost never hit on the right ones.

**Wrong guesses.** Before we read the files, we blamed the proposer's memory of bound seats, which any failed freeze erased, and then a plan that left out too many good hosts.
Scenes for both recovered within 40 s on the old code, so neither was this fault.

| Option | Verdict |
|---|---|
| Voters give in after a longer wait | One lying proposer could then seat its friends by waiting. Not built. |
| Prefer a quorum that has accepted nothing | Built first. It cannot help when there is none, as here. |
| **Consider every quorum among the promises** | Kept. |

Paxos lets a ballot rest on any quorum. A proposer now waits briefly for all promises, and lists each value that is the latest in some quorum. It proposes one that it would vote for itself.
If a quorum is clear of stale choices, its latest value is on that list, so proposers and voters cannot disagree for good. The memory of bound seats is gone.

`TestAChangeEndsWhateverEarlierBallotsHaveLeft` has seven seats, one of them dead. Time to the next epoch on a virtual clock, eight runs each:

| The six have accepted | Before | Now |
|---|---|---|
| Two the stale choice, four the good one | 8 to 202 s | 3 to 4 s |
| Two stale, three good | 4 to 34 s | 4 s |
| Two stale, two good | 5 to 32 s | 4 s |
| Three stale, so that the seats must relent | 19 to 20 s | 19 to 22 s |

The cost is a short wait for sleeping seats, only in a change that finds an accepted value. `TestNoTwoBallotsDecideDifferently` checks the wider choice against 3,000 random histories.
