Packages: index. Release: 0.4. Status: current.

# A change of seats held writes up for too long

**Found by** a model tester of CI: `TestGrowthFromThreeHomesToFifty` failed in 6 of 301 runs.

**How it showed.** A write and a read took over 2 s while homes joined.

**Causes.**

1. A freeze cut a write in two. The proposer searched every seat that lacked the write, at three round trips each. If only a seat beyond the first quorum had it,
   it surfaced in the vote, where each seat had each other copy it.
2. The fortieth home joined while five seats were being voted for. The voters judged by the new roster a plan that was made under the old, and refused.

**Fix.** The proposer waits 60 ms for the remaining promises, and skips a seat whose digest it has had itself (`moves/propose.go`). A voter accepts a choice that is good by any
roster of the last 5 s (`ranking/recent.go`). To have the proposer plan again would only narrow that race, as the roster can change while the proposal travels.

**Tests.** `TestAWriteThatAFreezeCutsInTwoIsCopiedOnce` and `TestSeatsVoteForAChoiceThatTheRosterHasOnlyJustOutdated`. The growth test then passed 150 runs of 150.

**The same, beside a rotten seat.** `TestARottenSeatAddsUnderASecondToAStreamOfWrites` then failed in 5 of 150 runs. In each one that was traced, the mended seat had begun to catch up by itself, and the change's
copies waited behind that, or were not needed. Such a seat now leaves the copying to the change that it has asked for.
The traces also showed two needless searches. A host stored copied writes newest first, and so later offered its oldest as its latest. And the proposer read the fullest seat first, after which it had to search the others.
Mending only those two still left 2 failures in 432 runs.

**Cost.** A freeze takes up to 60 ms longer when a seat is slow. A laptop can be given a seat for 5 s after its revocation, and loses it in the next change.
