Packages: rpc, repair. Release: 0.4. Status: current.

# One host that never replied stopped the others' repair

**Found by** two model testers, of the blocks and of the network, independently.

**How it showed.** A laptop's disk hung while its transport went on answering polls. Its peers waited in `repair.compare` for good, and the blocks of a home that was then lost got no new copy. A monitor that left `repair.testify` unanswered stopped every verdict.

**Cause.** A call lived as long as its polls were answered, unless its caller had remembered a deadline. One goroutine does all of a host's comparing.

**Fix.** Every call has a patience: the time for which it may make no progress. It comes from the method, or else from the class, unless the caller has set a deadline. Bytes that cross give time back, so a slow line is no stall and a trickle is. The call ends with `ErrStalled`, which is an `ErrUnreachable`, so every caller takes it for silence. Repair then spares that host that kind of call for five times as long, as a few workers would otherwise wait a minute for each of thousands of volumes. Methods can also bound their replies.

**Tests.** `TestAHostThatNeverRepliesStopsNobodysRepair` (four of its five cases fail without the fix; an unanswered `repair.send` had a limit already, and showed only in one run with 6,000 volumes, which left 1,996 of 2,438 blocks short without the fix and none with it), `TestACallThatIsNeverAnsweredEnds`, `TestATrickleKeepsNoCallAlive` and `TestASlowLineIsNoStall`.

**Cost.** An honest host that takes over a minute to answer a comparison is left out of comparisons for five. One that sends no block of an order in five minutes gets no order for 25 that another source can fill, third copies apart. A host that beats but never answers is still not replaced.
