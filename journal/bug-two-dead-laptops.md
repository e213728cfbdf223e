Packages: repair. Release: 0.4. Status: current.

# Two dead laptops among four homes were not replaced

**Found by** a model reviewer of blocks and repair. Four homes had two laptops each, and one died in each of two. A day after the verdicts, 12 of 40 blocks were in two homes.

**Cause.** A verdict on a home's first laptop took the whole home out of that volume's ranking.

**Fix.** The home's next laptop takes a place at the end of the ranking, by the [succession](bug-no-room-for-repair.md). That also replaces a dead laptop among three homes, which had to be revoked first.

**Tests.** `TestTwoDeadLaptopsAmongFourHomesAreReplaced` and `TestADeadLaptopAmongThreeHomesIsReplacedInItsHome`.
