Packages: block. Release: 0.6. Status: current.

# Files stored under a larger quota were never repaired once that vote had lapsed

**Found by** a model tester of upgrades and votes, on real processes.

**How it showed.** Four homes of six raised the quota from 28 MB to 300 MB, a member stored 200 MB, and one keeper withdrew their vote. When a laptop was later lost, 111 blocks stayed in two homes, on disks that were a tenth full.

**Cause.** A host bounds a member's copies by the largest quota ever. The roster works that out from the motions that are carried now, so it forgets one that has lapsed or been dropped.

**Fix.** Each host remembers the largest quota that it has seen in force, and uses that where the roster knows none as large. Before it refuses a copy, it asks the other hosts for theirs.
It believes four homes, or most, so that a laptop which slept through the vote or joined later learns of it, and three colluders can invent none among many homes.

**What was rejected.** Having the roster remember, as it does lapsed admissions. Its evidence is three ballots, where a quota takes most homes, so three members could lift the bound. To keep more ballots would change what all nodes must agree on, and wait for a level.
Judging by what other hosts hold of the member would let each round of copies raise the bound for the next.

**Test.** `TestBlocksStoredUnderALapsedQuotaAreStillCopied`.

**Cost.** A small file, and a field in the answer about usage, which 0.5 ignores. A refusal of a copy takes up to 2 s longer, once a minute.

**Not covered.** No host remembers a vote that lapsed before it ran this release. To vote for that quota again, and then for the present one, mends that.
