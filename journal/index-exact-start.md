Packages: index. Release: 0.5. Status: current.

# Each epoch begins from one exact state

## The problem

Up to 0.4 each seat of a new epoch held *at least* the merged records. A sleeper, or a seat that was late for the freeze, could hold a failed write besides.
That write then took effect whenever a reader or a catch-up met it, perhaps days later. Plain writes allow that. Conditional ones do not: the late record may have been
compared with a value that has since been replaced. A model of compare-and-swap found that history.

## Why the first draft stalled

The draft gave every seat the merged digest's mark, and had a voter refuse unless the next seats matched it after copying from the voter.

| Test | Cause |
|---|---|
| `TestAcceptedValueWhoseHostHasGone` | The value that had to be proposed again named a start that nobody had any more. |
| `TestLyingProposerNamesEmptyHosts` | The voters refused the false start, and the test then switched them off. It also drops every probe, so no later change could run. |
| Plain seed 43 | It did not recur in one run of the draft, so it was not traced. Reading found two stalls that fit. A mirror needs a majority's word before it undoes a record, and an unsure sleeper beside one other seat never has that. And an unsure seat could freeze another unsure one, which then left the change to sure seats that had not been told. |

The first cause cannot be avoided. Ballot 1 installs one merge and is accepted by one seat. Ballot 2 installs another on the same hosts, and fails. Ballot 3 must propose the first.
So there will be epochs whose start no seat has, and the design has to say what follows them.

## The options

| Option | Result |
|---|---|
| Voters refuse an inexact start, and give in after 20 s | The draft. A liar waits 20 s, names an empty start, and so makes every honest seat unsure. Unsure seats vetted nothing, so the next change could drop everything. |
| A certificate: a frozen quorum signs for the start before it is proposed | Voters need not have the start. But blank, unsure and removed seats cannot sign for records, and a leaving seat must be installed too. Not built. |
| The epoch opens once a majority has one digest | A second agreement, and one more round while writes wait. Not built. |
| **Keep the old check, and let an epoch be void** | A voter still sees to it that the next seats hold its records. If that spoils the start, the epoch never serves. Its seats can show so, and then count as sure. |

## Details that mattered

- **32 bits were too few.** Chance would hardly matter. But a liar who can choose among some 32 differing records can meet any mark. The epoch now has all 256 bits of count, weight and sum.
  The sum is additive, so a member who may write can still search for two sets with one digest, as the manual has long said.
- **The start is part of the value.** `Config.Same` ignored marks, so two starts would have passed for one epoch.
- **Release notes are in the digest,** and a mirror made new ones as it replaced records. It now mirrors notes too, in a second pass.
- **An unsure seat must not ask by freezing,** as a blank one does. With three seats that stops writes for as long as the sleeper copies. It says so in its checks.
- **Four side doors** let an unsure seat's records in: the copy ahead from the fullest seat, a fetch for a rotten record, the acquittal of a moved file, and its own turn as proposer.
- **A late seat's word does not show an epoch void.** It may have served before its disk went back (`start.pml`, `-DNO_LATE_IS_NO_PROOF`).
- **A forgery on the proposer spread,** in the first build. The other seats refused the record, so they were all unsure. Unsure seats gave no word on doubted records, so in the next change too few disowned it, and it was taken.
  They now give their word. And as the proposer was the only sure seat, it would have made every later epoch void too. So in a void epoch the unsure seats go first.

## What it costs

In 40 seeds of the simulator's storms, 13 of 1,207 epochs were begun for an unsure seat. Over all five kinds of seed the simulator now checks the rule itself, from the hosts' digests and from what seats tell gateways.
Eight writers were run against 3 and 8 homes on a jittery network, while a seat restarted every 4 s. No write failed, and none of 81 epochs was for an unsure seat. The 99th percentile of a write was 2.3 s
and 3.4 to 3.6 s, against 2.4 s and 3.3 to 3.8 s before. The slowest of all took 11.3 s, against 7.5 s. Those are three runs of each, too few to tell the tails apart.

The check's first version also counted a void epoch in which one sure seat had answered. That settles no request, so it now asks for a majority.

## A mark for each install

One gap stayed at first. If no seat of a quorum had the start or had heard of the epoch in time, all their records were merged, and one disk could be from before its install. `start.pml` showed that a refused write could then return.

| Option | Result |
|---|---|
| Merge only disks that are alike | Built first, and since removed. It does nothing if all differ. |
| Refuse | The partition is stuck after any power cut during a duel of ballots. |
| Every next seat commits a mark | A round and a commit more in each change, while writes wait |
| **Only hosts that could have a stale write commit one** | A sure seat has none. Nor has a host that held the start, or nothing, when it heard of the epoch, and that is noted in the commit which it makes then anyway. |

So only a newcomer that was behind when the epoch began pays a commit, and a round only if it has caught up exactly since. `start.pml` now lets the disk go back in any epoch, and fails without the mark (`-DNO_MARK`).
`TestAnOldDiskBringsBackNoRefusedWrite` shows the same on the real code. If no disk has a mark, the proposer has lied, and all are merged.
