Packages: repair. Release: 0.6. Status: current.

# A host could miss another's return, and a test failed by chance

**Found by** a run of CI, and traced by reading in [ci-repeats](ci-repeats.md).

**How it showed.** `TestAHostWithASickDiskIsGoneUntilItRecovers` failed about once in 3,125 runs: one host still judged the recovered one gone. In life that host makes needless copies until its next beat.

**Cause.** Each host passes news to four others at random, and all could miss the same one.

**Fix.** A host that returns after a verdict tells every awake host itself, 16 at a time. The old test is unchanged, and passed 200 of 200.

**Test.** `TestAHostThatReturnsTellsEverybodyItself` in `internal/repair/verdict` cuts the gossip between the others. It failed 5 of 5 without the fix.

**Cost.** One call to each awake host for each such return. A laptop that merely slept has no verdict, and sends none.
