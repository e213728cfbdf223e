Packages: object. Release: 0.4. Status: replaced by [compare-and-swap](index-compare-and-swap.md).

# A write that failed could take effect after a later change of metadata

**Now.** Its expected failure was removed in 602618a6 (Delete rescue, with its fence, leases and hand-ins). The rest of this entry is from before that.

**Fixed**, but for a write that failed before a rescue. That part is **impossible** while such copies are allowed. Found by the model that fixed [self-copy](bug-self-copy.md), as a cost of that fix. A PUT failed. A copy of the object onto itself was acknowledged, and the PUT then replaced it.

**Cause.** The copy's version lies just above its source, so that a write which is on its way wins. A write that has failed looks the same. It may lie on a few seats, still be in the network, or lie on former seats.

**Fix.** Each seat tells a copy the highest version that it has stored, or promised for a record. If that is above the source, the copy sets a fence on every seat and learns what each holds. What lies on one takes effect first.
What arrives later is refused, until its gateway has reserved again and seen that its client still waits. The record keeps its version, so it cannot take effect twice.

Former seats cannot be asked. So the first copy in a new epoch lifts its version above all earlier epochs. A live write that follows the seats could then be acknowledged and lose.
The copy therefore stores a notice and then reserves, while such a write gets its new ticket and then reads the notice, and fails if there is a new one.

**Tests.** `TestAWriteThatIsHeldUpDoesNotReplaceALaterChangeOfMetadata` and `TestAWriteWhoseClientHasLeftPassesNoFence` fail without the fence, `TestAFailedWriteOfAnEarlierEpochDoesNotReplaceAChangeOfMetadata` without the lift,
and `TestAWriteThatFollowsTheSeatsIsNotUndoneByAChangeOfMetadata` without the notice.

**Cost.** After a failed or racing PUT or DELETE of a key, copies of it onto itself get 503 while a seat is silent, until the seats change or the key is written. A write that meets a fence takes two more rounds.
A key's first copy in an epoch takes two to four more, and a write that follows the seats two. A bucket holds up to 256 notices.

**A second form.** Former seats could hand in a failed write between the copy's reservation and its record, and so could a seat that had been kept while it slept. The write was read, and then undone.
The round that gets the copy's ticket now shows what each seat holds, and the copy starts again if that is such a write. Those seats, a majority, take none for the rest of the epoch, so no read can confirm one. If a reader asks them to, they end the epoch,
as the copy may never come. A write-back that finds the copy in its place does not count. A copy that itself failed is not taken back over such a write.
`TestAFailedWriteThatReturnsDuringAChangeOfMetadataIsNotSeenAndThenUndone`, `TestAFailedWriteThatIsHandedInJustBeforeAChangeOfMetadataLandsIsNotSeen` and `TestAFailedWriteOnASleeperIsNotSeenAndThenUndoneByAChangeOfMetadata` fail without these.
It costs no round.

For 30 generations after a rescue older contents are not lifted. A write that has failed since the rescue is refused by its epoch: `TestAWriteThatFailedSinceARescueDoesNotReplaceAChangeOfMetadata`.

**What stays open.** Three seats of five are lost, and two come back with a PUT. If the third had it too, it was acknowledged, and the copy repeated stale contents: the PUT must return. If not, it failed, and must not.
No laptop that is left can tell which. So either acknowledged contents are lost to a `chmod`, or a failed PUT replaces one, or every such copy of an older object is refused for 30 generations. The second does the least harm.
`TestAWriteThatFailedBeforeARescueDoesNotReplaceAChangeOfMetadata` was the expected failure.

**Tried and failed.** A first form read the notice only after the write was stored. In 9 of 120 simulated storms of PUTs, copies, restarts and sleeps, a PUT was read, got 503, and was then undone by the copy.
The present form had no such case, no lost PUT and no replaced copy in 180: see `TestAWriteThatFollowsTheSeatsDoesNotAppearUnderAChangeOfMetadata`.
That form also took every reservation up to the last copy's counter for a copy's, though two writers can get one counter: see `TestAFailedWriteWithTheCounterOfAChangeOfMetadataDoesNotReplaceTheNext`.

**Rejected.** To read from every seat without a fence, the first fix, missed what was in the network. To hear every seat for every copy would refuse them all while one of three homes sleeps.
To give the copy its reserved version, and refuse racing writes, takes back a write that a reader has seen.
