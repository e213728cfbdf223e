# A fourth, smaller home stops every write

**Found by** a model tester of the core. **Open, and not yet tried.** Three homes of 300 MB held 60 MB. A fourth joined with 40 MB. Every PUT then got 507, every quota fell from 150 to 20 MB, and nothing warned.
With 300 MB for the fourth, all 20 PUTs passed. Release 0.3 does the same.

**Cause.** From four homes up, `roster.Space` keeps room to repair the largest home, and the other three then hold only what the smallest does. Three homes keep no such room.

**The difficulty.** To go on writing would break the promise that a lost home can be repaired. At the least, admitting such a home should warn, and `status` should say why writes stop.

**Test.** `TestAHomeThatJoinsTakesNoSpaceAway` is the expected failure.
