Packages: index. Release: 0.2. Status: current.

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
  A living epoch that four homes hold now needs no more. With four, five or six awake 36 of 36 runs pass. With three, 12 of 12 still failed, where 8073cfd passed, until [trails](#three-homes-at-night).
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

## The thief's offer

Offers let hosts without a seat hand records in, and a record's signature is the member's, which a revoked device keeps. So a thief and any ranked host could write, where 0.1 needed a seat.
Tests showed it by an offer, by a rescue's gathering, and for an expelled owner. On real processes a spare laptop replaced every record of a member, and her object answered 503.

| Option | Verdict |
|---|---|
| Devices sign records too | Not built. About 130 bytes and a signature for every write, and no help with 0.1's records or with a replaced laptop's honest ones, which still need the rule below. |
| Date records against the revocation | Not built. The thief chooses the generation that a record claims. |
| The offerer proves that it had a seat | Not built. It overwrites that chain on waking, and most ranked hosts have had a seat on some night. |
| Refuse such members' offers | Not built. Whoever had once replaced a laptop would lose what a rescue promises. |
| A second home, or a seat, shows the same bytes | Chosen (5a60fc0). No stored format changes, and members with no revoked device pay nothing. |

The rescue already counted sightings for old records, by version; both now share one count, by the hash of the bytes. Applied without exception, the rule would drop all of a member's records when
one standby is the last copy, so a rescue waives it if no seat's copy is left.

A seat's word is enough, as catch-up takes it anyway, and that brings back a write that only one returning laptop has. The price is that a laptop which wakes with an old roster and an old seat can be
given a record by the thief, and will later offer it in good faith; 0.1 dropped it. Nothing on that laptop tells it from a write made just before the revocation. Asking for two homes there too would only make the
thief wait for two lids, and would lose the honest write.

## Three homes at night

With three homes awake, a waker's hearing sees the same as that of a host cut off with three liars. No count of those present can tell them apart, so I looked for evidence from the past.

| Option | Verdict |
|---|---|
| Believe three homes that nobody disputes | This was the first design, which lost four of 40 seeds. |
| Take the seat provisionally, and be no witness | Not built. A host would have to go back in number, and by morning nobody would be sure. |
| Believe them if they hold the waker's records | Not built. Liars can copy records. |
| Keep more links in the chain | Not built. The fourth signer's link is from before the evening, so every cold reply would grow all day. |
| A trail in memory, fetched only when a hearing fails | Chosen (6c82404). It need reach back only to a fourth signer, not to the waker's epoch. |

| | 8073cfd | Before trails | With trails |
|---|---|---|---|
| `TestThreeHomesCarryTheNight`, pairs served of 112 | 112, 112, 112 | 105, 97, 95 | 112, 112, 112 |
| `TestFewAwakeHomesHandAPartitionRound` with three of 15 awake, seeds failed of 60 | not run | 51 | 0 |

The three programs ran side by side on four cores, each with its own keys and order of lids; tests and simulations ran beside them at a lower priority.

I had thought that every ranked host knows some epoch. With two homes awake and lids closing from the cooperative's first minute, 14 of 60 seeds failed, each on a host that had never heard of the partition.
That case of the test now waits ten minutes first. Nobody was ever told of an empty partition, so those are briefed too, at one more call every 15 s. I did not let a host that knows nothing follow a
trail: any three who once had a majority, as founders did everywhere, could then make it their fourth witness.
