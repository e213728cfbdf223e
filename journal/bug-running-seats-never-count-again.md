Packages: index. Release: 0.6. Status: current.

# Two running seats that found rot under writes stopped the bucket

A model tester of the fix for [two-rotten-bits](bug-two-rotten-bits.md) found it.

**How it showed.** Among four homes, two seats mend their index while a client writes. The bucket gave 503 for the 125 s that it was watched. Restarting either node ended that, and nothing was lost.

**Cause.** A seat that had served in this run could not count again by copying the whole seats. It might have lost a write that was still on its way to them.
That left the proof by its old digest, which one missed write spoils for good.

**Fix.** If the epoch has no quorum, the seat freezes each whole seat before it copies from that one. A frozen seat takes no later write, and every majority includes one of those that were copied.

**Cost.** None, as such an epoch serves nothing.

**Test.** `TestTwoRunningSeatsOfFourCountAgainThoughTheyHadMissedWrites`.
