Packages: index. Release: 0.1. Status: current.

# The simulator is checked by breaking the index

Its first 4,000 seeds passed, which said little. So I removed one safety rule at a time and counted the failing seeds
(`go test ./lab/indexsim -run Guards -guards -guard-seeds 100 -v`).

| Rule removed | Of 100 seeds, at first | After |
|---|---|---|
| A restarted host is a new seat | 5 | 9 |
| The proposer merges a quorum | 3 | 17 |
| A sealed seat stores no write | 1 | 3 |
| Records are installed before seats are named | 0 | 4 |
| An expired generation cannot commit | 0 | 6 |
| A released upload is kept for a generation | 0 | 14 |
| Garbage takes every seat | 0 | 1 |
| A newcomer drops what the partition forgot | 0 | 2 |
| A seat that has accepted answers no read | 0 | 0 |

With four busy keys, the next write hid each lost one. Now most of 40 keys change seldom, copies overwrite their source, generations can last a second,
background copies are dropped more, and each storm leaves out some kinds of fault (e5046f0). The last rule is caught only by its scenario test and by spin.
The simulator has no guests, liars or rescues, and spoils one disk at a time; scenario tests cover those.

It runs the real goroutines on a virtual clock instead of a deterministic scheduler. That tests the code that ships, but a rare failure seldom recurs from its seed.

## How often it fails

One failure in CI led to six bugs: [`unsure-waits-for-removed`](bug-unsure-waits-for-removed.md), [`founder-holds-old-epoch`](bug-founder-holds-old-epoch.md), [`empty-seats-wait-in-turn`](bug-empty-seats-wait-in-turn.md),
[`long-read-never-ends`](bug-long-read-never-ends.md), [`unsure-seat-that-leaves`](bug-unsure-seat-that-leaves.md) and [`lone-frozen-seat-waits`](bug-lone-frozen-seat-waits.md).
Repeating the seeds that CI runs found them. It helped to print every host's state, and to stop at seats that took 30 to 40 s to agree, where 60 s fail.
A patched build with hashes for signatures and fewer clients ran about three times as fast.

| After those fixes | Build | Runs | Failures |
|---|---|---|---|
| Seed 6 of `TestChurn`, which had failed 1 of 265 | real | 736 | 0 |
| `TestNights` | patched | 102 | 0 |
| `TestChurn` and `TestDusk` | patched | 88 | 0 |
| `TestSeeds` | patched | 41 | 0 |
| `TestLiars` | patched | 31 | 0 |

That is too few runs to show a rate below 1 in 300 for the package. The 109 mutants, built before the last fixes, were caught in all of 8,306 runs, and each in at least 5.

One run of `TestNights` took 37 s to agree, and that cause is not fixed. A host's beliefs do not say which unsure seats are late, so the sure seats took the epoch for void and went last.
The unsure ones saw from the reports that it was not, and left the change to them. That costs 3 s for each seat ahead.
