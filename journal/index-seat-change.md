Packages: index. Release: 0.1. Status: current.

# Records reach the next seats before those seats are proposed

## Problem

The starting design decided first and copied afterwards: the Paxos value named the new seats and the digest of the
merged state, and no seat could serve or seal before installing that state. If the proposer sleeps just after the
decision, the new seats must rebuild exactly that state from old seats that are free to move on. It also puts a copy
between the decision and service, while reads wait.

## Choice

Seal, merge, install, and only then propose the hosts that reported the result. A record only ever gives way to a
higher version, so safety needs a superset of the acknowledged writes, not one exact state. The value holds no digest,
and "named but not installed" does not exist. A host that restarts after installing is a different seat anyway.

I built only this order. What it costs and saves, at a round trip of 150 ms:

- With equal digests there is no install round. Writes wait two round trips and reads one.
- The probe and the copy start on a presence hint, while the ping that confirms it is still out. Before that overlap, a
  move with a write in flight took 2.1 to 2.4 s from the lid; after it, 1.7 to 1.8 s.

## Rules of the starting design that changed

| Rule | What became of it |
|---|---|
| No seat serves or seals before installing | True by construction. |
| The value names a digest | Dropped. Collection asks every seat instead ([index-collection](index-collection.md)). |
| A seal stops the epoch | It stops only writes. Reads stop at the accept, or as soon as a sealed seat's records change. Without that last clause spin finds a write that a reader saw on a majority and the decided epoch lacks (`-DNO_MERGED`). |
| After a power cut, seal from 4 of 5 disks, or 3 of 3 | Holds, for the accept as well as the seal. But it is not enough for empty disks: two of the four may be empty (`-DNO_ONE_BLANK`). A disk knows that it is empty when it does not remember the run that the epoch names, and only one such counts. |
| The charter fixes epoch 0 | Not enough: founders who have all lost their disks found the partition again and answer 404. They first ask four more candidates. |
| Each epoch is signed by the one before | A gateway would check one link for every seat move since the founding. A link now hangs on the earliest epoch whose majority signed it. In 1,000 epochs of nightly moves the chain never passed 5 links. |
| Five seats, or three while there are few homes | Any number from two to five. Seven homes with three asleep keep four seats. |

## My wrong guess, which spin caught

I generalised "4 of 5, 3 of 3" to "every majority shares two disks", which gives 3 of 4, and let one of them be empty.
Three and five seats pass. With four, spin decided two different epochs in 2.8 s of search: C accepts one ballot and is
emptied, D promises the other and is emptied, and each then stands as the other quorum's one empty disk. An empty disk now counts only
beside a majority of others (`-DNO_KEPT_MAJORITY`). The simulator could not have found it, as it spoils one disk at a time.
Two seats keep the weaker rule, or two homes could never replace a disk.

## Making the model finish

With seats as arrays, three seats did not finish in 60 s. Sorting the seats after each step brought them to 11.8 million
states. Five seats are searched in two halves, one ballot with the write and two ballots without.

## What the order cost: trust in the proposer

With no digest in the value, voters took the proposer's word that the next seats held the records. Writing down what a lying host could do
showed that one seat could name five empty hosts, or five keys of its own, and collection would then delete the partition's blocks.

| Defence | Verdict |
|---|---|
| Most of the next seats must be old seats | A liar swaps two at a time, in three quick epochs. |
| A voter checks a majority of the next seats | The liar and the two unchecked seats are the next majority. |
| A voter has every next seat copy from it | Sound, but a round trip more on every move, and an accepted value whose host has gone can never be decided. |
| Receipts for the voter's own digest, a copy only where they differ, and `majority - 2` seats unproven | Chosen. An honest move takes no more rounds. |

Receipts were not enough: the liar could order a newcomer to mirror an empty copy after it had signed. A newcomer now asks other seats before it drops anything.

The simulator then hung in 2 of 400 seeds: a voter that had once found a proposed host silent never asked it again. Any call to a silent host now pings it.

## What 10,000 seeds found

One seed read a record whose blocks had been collected, and five took over 60 s to converge. None recurred in 36 to 105 reruns of its seed,
so the causes below come from reading the code, and the simulator now keeps the trace of every seed that fails.

An old disk could pass for a seat's, by hearing of two epochs in turn or by being a newcomer's from before its copy, and spread a forgotten write.
My first fix counted such a disk as empty. That was wrong: most such disks are sound, and 71 of the next 10,000 seeds did not converge, those I read being stuck for good after a power cut.
Such a disk now votes like any other, and only its records are kept back while the live seats are enough.

The third 10,000 had no wrong answer, but four seeds stuck with voters timing out on their copies. I first blamed a stalled copy that held the partition's lock, and bounded
that (dc7a9a4). The likelier cause is that the simulator's upload ids count up from zero: their notes share 14 digits, so comparing them takes 15 round trips, and a voter allowed 3 s.
A member can choose such names too, so the voter now allows 45 s. The same 10,002 seeds then passed (1d48e13).

## Rescue

Signatures first counted if their keys had ever been members', so that a later expulsion would not void a chain. That let expelled members seize any
partition and have it collected. They now count only for present members, and a lapsed rescue is signed again. I meant collection to resume once a majority of an
earlier epoch had signed, but a seized partition refills its seats with those very hosts. It now never resumes.

## Hosts that are short of CPU

The witness once saw [the seats agree after 65.6 s](witness.md). I suspected duelling proposers, as "another seat is changing the epoch" is common in the logs.
That line is a proposer giving way, and lost ballots were few. Profiles, and a copy of the witness that printed each look, showed other causes:

- **A missed write had one try in 15 s.** In one run the storm's changes were over after 13 s, yet the seats were seen to agree only after 32. Where looks were printed, nearly all
  that failed found different digests in one epoch. Each failed check or copy cost another 15 s. A difference, a failed check and each new epoch are now followed up after 2, 4, 7 and 11 s,
  and a seat's few missed writes no longer queue behind background copies.
- **The scheduler took 25 to 30% of a host's CPU.** It went through every partition after each step of each change. It now keeps those that are due.
- **Signatures took 13%.** [The hand-over's savings](hosting-hand-over.md#the-leaver-only-listens) apply here too.

Checking after every write was not built: at the peak it would about triple the calls that checks take.

[The figures](earlier-figures.md#hosts-that-are-short-of-cpu) have the command. `fa5b955` and the code before it ran side by side, swapping cores in the second round.

| Round | Before: `bedtime`, `storm`, `empty-disk` | Answered | After | Answered |
|---|---|---|---|---|
| 1 | 46.9, 33.9, 50.3 s | 56% | 20.2, 21.1, 20.0 s | 68% |
| 2 | 38.4, 41.4, **73.0 s** | 56% | 37.0, 25.2, 33.3 s | 59% |
| 3 | 23.6, 27.4, 59.9 s | 57% | 21.9, 24.7, 46.4 s | 59% |

That is less margin than I wanted. In the run of 46.4 s, calls between hosts still ended in "peer does not answer" 20 s after the faults, and requests ran for 31 s.
Nearly all changes are of empty partitions, which the short timers end every 30 s, so I built two ways to hold those back. Each ran once, on two cores with three loops:

| Empty partitions | `storm`, `empty-disk` |
|---|---|
| Go on as before (kept) | 19.0, 26.8 s |
| Wait 3 s behind those with records (`7d2752a`) | 16.4, 25.3 s |
| Wait whenever the scheduler's timer is late (`9a363cf`) | 13.9, 22.7 s |

Runs of one program differ by more than that, and both leave empty partitions longer with sleeping seats. They were taken out, though more runs might show a gain.

Two labs that overlapped on two cores, beside busy loops, spun at real-time priority for ten minutes, and the whole machine's disk stalled meanwhile. These runs deny the lab that priority.
