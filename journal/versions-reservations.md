Packages: index. Release: 0.3. Status: current.

# A failed write must not replace a later one

**Problem.** A write took the stored counter plus one. A DELETE that reached one seat and failed had the same counter as the next PUT, and won half
of the ties when its seat spread it. In the simulated index that lost the acknowledged PUT in 14 of 40 runs with a sleeping seat among three homes, and
9 of 40 with an interrupted DELETE. A failed DELETE could also take effect a day later, when its laptop woke and offered it.

| Option | Cost | Verdict |
|---|---|---|
| Times as versions | none | Wrong whenever a clock is. |
| Reserve the counter on disk | a second commit on each seat for each write, and reservations to copy at each seat change | Not built. |
| Reserve in memory, with the epoch in the tie-break | none | Wrong: two failed writes raise the counter twice, and the next epoch does not know. |
| **Reserve in memory, with the epoch leading the counter** | none: the round replaces the read that a write made anyway | Chosen. |

A seat is one run of one host, so nothing that it promised has to outlive it, provided that a new epoch outranks the old. Digests estimate how far a copy is
behind from the total of the counters, so they now total only the low 24 bits.

Letting each seat count for itself and taking the highest is not enough. Answers of 5, 1 and 1 give 5, and the next writer may hear 2, 2 and 1. So a majority must
promise the same version, which takes a second round if they differ. In a full-size `cold-peak` run, 5,604 reserving rounds served 5,476 writes.

## What followed from it

- **Signed promises.** A guest's write made each seat read the policy from the others first: one more round trip, and 20 calls. Now the record carries the
  majority's signatures. That also stops a revoked device from writing through one laptop that wakes out of date. The price is about 40 signature checks for each
  write with seven seats, and a promise made before a revocation stays good until the epoch ends.
- **No ballots.** A reservation is the first phase of Paxos, so a change of policy is two rounds where it was seven, and a revocation four where it was twelve.
- **Every DELETE writes.** A seat knows nothing of the failed PUTs of earlier epochs, so even an absent key gets a tombstone.
- **Offers.** Taking an offered record only from two homes would have failed `TestSeatForgetsAWrite`, in which one honest home brings a new object back after a seat has lied.
  So one home may add a name, and it takes two to replace a record.

| | Before | After |
|---|---|---|
| The acknowledged PUT is lost, in 160 simulated runs of four kinds | 23 | 0 |
| A small PUT at full size, p50 / p99, with that day's other changes | 520 / 1,110 ms | 285 / 898 ms |

## Clocks that stop

A long PUT read its version again after 2 s by the monotonic clock, which stops in a suspend. It now reserves when its body has ended, which needs no clock, and again
after 2 s by either clock. Of the other uses of elapsed time, one guarded correctness with that clock alone: the resending of a call that must run once. The rest pace
work or already read both.

A small PUT sent its block only if it had seen the generation in the last 3 s. It now trusts what it saw for half a generation, and sends the block again if that was wrong.
With no limit at all, a third of the PUTs were sent twice in a run whose generations lasted 30 s.
