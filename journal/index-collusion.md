# The ranking judges a chain, and no host gives a record up

## Problem

Reviews had listed four ways to lose acknowledged writes. I wrote each as a test, and each failed on 8073cfd:

| Attack | On 8073cfd |
|---|---|
| Three members sign a rescue of a living partition | The object reads as absent. |
| The majority of a past epoch signs a chain, or only answers as that epoch | Absent, and its blocks are garbage. Five variants of five. |
| A seat votes for two next epochs | The writes to one are lost. |
| A host is put back to its disk from before it took a seat, and all restart | A forgotten write, whose blocks are gone, hides the good one. |

The second was worse than its entry in the known gaps. A cooperative that began with three homes has its founders as a past majority of
all 1,024 partitions, and every gateway asks them first. Writing the tests showed a fifth: one seat, as proposer, could seat two friends, or shrink the
partition to two seats, and have a present majority.

## Options

| Option | Verdict |
|---|---|
| Quorums of four of five | Not built. Two sleepers would stop a partition, and it does nothing about past majorities. |
| The ranking signs every epoch | Not built. A round more in each change, and the signatures cannot be checked once the roster has changed. |
| Believe a link that three ranked homes signed | Not built. Needs no calls, but with 15 homes or fewer every founder is ranked. |
| Keep every link, so that any host can check that a chain extends its own | Not built. About 500 bytes for each seat move, in each probe and cold reply, and no help to a node that knows nothing. |
| Ask the ranking when a chain does not extend one's own | Chosen. No stored format changes, and old nodes answer the call. |

For the records I weighed a signed note for each collected upload, which would make every old record safe to merge. It turns each question about
garbage into a write that is kept for good. Setting records aside and letting their holders veto costs about 15 calls for each batch of real garbage.

A rescue still names its seats, because its signatures cover them and stored chains must open. But each host computes them too, and refuses others.
Its generation leaps, and says in its high part how many came before. That dates the rescue after its link has left the chain, which is what lets collection resume.

## Cost

`TestScaleFirstRead`, 20 homes on a virtual clock with a round trip of 150 ms, 8073cfd against the new code: 29 seat moves took 1.91 s each in both. A new gateway's first read
had a median and a p90 of 150 ms in both; the worst of 120 went from 300 to 450 ms. A rescue of 400 partitions in nine homes takes 79 s on that clock.

In 3,000 seeds of the simulator's honest faults the seats agreed again within 48 s at worst, where 10,002 seeds of 8073cfd had needed 31 s. I did not trace that seed.

## My wrong guesses

- **That four witnesses are enough, as one is then honest.** Honest is not the same as right. With founders lying through the simulator's storms, four of the first 40 seeds lost the whole partition and
  one gave a stale listing. A host whose disk had been emptied, cut off with the three, believed them for want of dispute. It was then their fourth witness, and every other host
  followed within seconds. Now that first step needs most of the ranking, and rivals are weighed. My scenario tests had all passed.
- **That most of the ranking can always be asked.** That cure stopped seats moving at night: with 15 homes and lids closing one at a time, a review found that 6 of 12 runs failed with four homes awake.
  A living epoch that four homes hold now needs no more. With four, five or six awake 36 of 36 runs pass. With three, 12 of 12 still fail, where 8073cfd passed, and I left that: three homes look exactly like three liars.
- **That hearings are rare.** In a full-size network partition, every slow answer widened them to the whole ranking: 9,400 calls a second, and recovery took 30 s, not 10. A node now has four such calls out at once.
- **That voters may refuse a choice which passes over two homes.** Growth broke it in 14 of 30 runs, as hosts take their seats back in the order in which they settle. So did two hosts that look
  ready to the voters and fail the proposer. The first six homes now pass over nobody, and three may be passed over.
- **That a refused choice costs one attempt.** The proposer had accepted it itself, and so inherited it for ever; some partitions stood for 80 s at a full-size start. It now takes its next promises from the other seats.
- **That a rescue may merge every copy.** A former seat's forgotten write then hides a good object. An old record now needs a seat of the last epoch, or two homes.

## Stalls

The check on the choice of seats gave way after 20 s, and a liar could always buy 20 s. It now gives way only if every quorum is bound. Two seats that claim to be busy, report a false value
and outbid every ballot held a change up for over 20 minutes, in 20 runs of 20, against my first two cures: a proposer that left them out had asked nobody to take their places. Trying random quorums, with
fresh candidates and paced promises, brought that to between 23 s and 4.3 minutes in ten runs. They can do it again at the next change.

## The old disk

Counting an unsure disk as empty had been tried, and stuck partitions. It need only be left out of the merge: either it is the one old disk, or it never served in the epoch. The spin model has no collection, and
its rules did not change, so `TestSoundDisksHoldEveryWrite` tries every quorum, old disk and write instead.
