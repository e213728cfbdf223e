Packages: index. Release: 0.4. Status: current.

# The attack in a guard's test did not always land

**Found by** a model reviewer of CI. With its guard removed, `TestALyingWardenNeitherEmptiesACarrierNorSeatsEmptyHosts` still passed in 17 runs of 76, which fails `-guards`.

**Cause.** The test's. The carrier sometimes still held the liar silent from the night, and never asked it.

**Fix.** The test pardons the liar first, and fails unless the carrier did ask it. It is the reviewer's trial patch, and costs nothing.

**Test.** `TestGuards/a_carrier's_records_are_pinned`, with `-guards`. [CI's repeats](ci-repeats.md) has the counts.
