Packages: roster. Release: 0.4. Status: current.

# One ballot ended every node that heard it

**Found by** a model reviewer of the roster, in a Go test. It takes an altered program.

**How it showed.** Before a cooperative's first settlement, a senior's device signed a ballot for the zero hash. Each node that folded it panicked.

**Cause.** The zero hash stands for "no settlement yet", so the ballot was taken for one on the last settlement, whose motion was then read.

**Fix.** A ballot that names no motion is void, and is dropped.

**Tests.** `TestABallotThatNamesNoMotionIsDropped` in `internal/roster/ledger`. The random statements of its property tests include such ballots.

**Cost.** None.
