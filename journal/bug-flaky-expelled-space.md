Packages: e2e. Release: 0.6. Status: current.

# The test of an expelled member's space timed the roster

**Found by** runs of CI under load: see [ci-repeats](ci-repeats.md).

**How it showed.** `TestAnExpelledMembersSpaceReturns` needed up to 262 s, and waited 240.

**Cause.** One deadline covered 52 weekly settlements and the collection after them. Gossip takes one change a second from its peers, on purpose, so that no member can keep every node folding. The year's length is therefore no promise, and it grows with the machine's load.

**Fix.** The test was wrong, and is replaced. Each week must end within a minute. The data must still be on every laptop in each week before the 52nd, which the old test checked only afterwards. Collection then has three minutes of its own.

**What failed.** A model reviewer planted an erasure at week 30, which the first replacement waited out. It now fails at once.

**Cost.** None in the product.
