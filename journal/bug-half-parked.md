Packages: index. Release: 0.6. Status: current.

# A partition stopped for good after a minority had voted to park it

**Found** by the model that leads the fixes, when seed 1 of `TestNights` failed once. All 13 seats were awake, and every change was refused.

**Cause.** Five seats had voted for parking, which pins their records. The others had one more, so no proposer could install the five, and each left them out.
The voters saw five better-ranked hosts that answered and did not lag, and refused.

**Fix.** Once an epoch has been frozen for 20 s, a voter lets a proposal pass over seats that are pinned to other records than its own. Quorums and proofs of records are as before.

**What failed.** The first test had a write acknowledged after the votes for parking, and lost it in 3 runs of 120. No real run has that state, as a vote follows the freeze of a quorum.

**Cost.** The partition still stops for about half a minute. A lying proposer that gets honest seats pinned at night can then leave them out of one epoch.

**Test.** `TestAPartitionGoesOnThoughAMinorityHasVotedToParkOtherRecords`.
