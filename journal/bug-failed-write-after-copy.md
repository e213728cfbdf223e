# A write that failed could take effect after a later change of metadata

**Found** by the model that fixed [self-copy](bug-self-copy.md), as a cost of that fix. A PUT failed. A copy of the object onto itself was acknowledged, and the PUT then replaced it.

**Cause.** The copy's version lies just above its source, so that a write which is on its way wins. A write that has failed looks the same. It may lie on a few seats, still be in the network, or lie on former seats.

**Fix.** Each seat tells a copy the highest version that it has stored, or promised for a record. If that is above the source, the copy sets a fence on every seat and learns what each holds. What lies on one takes effect first.
What arrives later is refused, until its gateway has reserved again and seen that its client still waits. The record keeps its version, so it cannot take effect twice.

Former seats cannot be asked. So the first copy in a new epoch lifts its version above all earlier epochs. A live write that follows the seats could then be acknowledged and lose.
The copy therefore stores a notice and then reserves, while such a write gets its new ticket and then reads the notice, and fails if there is a new one.

**Tests.** `TestAWriteThatIsHeldUpDoesNotReplaceALaterChangeOfMetadata` and `TestAWriteWhoseClientHasLeftPassesNoFence` fail without the fence, `TestAFailedWriteOfAnEarlierEpochDoesNotReplaceAChangeOfMetadata` without the lift,
and `TestAWriteThatFollowsTheSeatsIsNotUndoneByAChangeOfMetadata` without the notice.

**Cost.** After a failed or racing PUT or DELETE of a key, copies of it onto itself get 503 while a seat is silent, until the seats change or the key is written. A write that meets a fence takes two more rounds.
A key's first copy in an epoch takes two to four more, and a write that follows the seats two. A bucket holds up to 256 notices.

**Still open.** Former seats may hand in a write that failed in an earlier epoch between the copy's reservation and its record. It can be read, and is then undone. No acknowledged write is lost that way.
`TestAFailedWriteThatReturnsDuringAChangeOfMetadataIsNotSeenAndThenUndone` is the expected failure.
To close that, every read and listing would have to await a verdict on the copy, as they do on a bucket's deletion.
For 30 generations after a rescue older contents are not lifted, as an acknowledged write that is missing cannot be told from one that failed.
A write that has failed since the rescue can be, and is refused: `TestAWriteThatFailedSinceARescueDoesNotReplaceAChangeOfMetadata`.

**Tried and failed.** A first form read the notice only after the write was stored. In 9 of 120 simulated storms of PUTs, copies, restarts and sleeps, a PUT was read, got 503, and was then undone by the copy.
The present form had no such case, no lost PUT and no replaced copy in 180: see `TestAWriteThatFollowsTheSeatsDoesNotAppearUnderAChangeOfMetadata`.
That form also took every reservation up to the last copy's counter for a copy's, though two writers can get one counter: see `TestAFailedWriteWithTheCounterOfAChangeOfMetadataDoesNotReplaceTheNext`.

**Rejected.** To read from every seat without a fence, the first fix, missed what was in the network. To hear every seat for every copy would refuse them all while one of three homes sleeps.
To give the copy its reserved version, and refuse racing writes, takes back a write that a reader has seen.
