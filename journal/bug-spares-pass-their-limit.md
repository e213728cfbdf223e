Packages: repair. Release: 0.6. Status: current.

# Spare copies took more than their budget, on an overloaded machine

**Found** by CI, in `TestShortWorkloadWithFaults`: 0.79 bytes for each live one, where the limit is 0.75. The usual 0.71 is what the ration aims at.

**How it repeats.** `workloads/ci.json` ran four at a time on four cores, beside ten busy loops. Two of twelve runs passed the limit after the preload, with 0.77 and 0.90.
None had half of its requests on time. Two stayed so starved that 14 and 17 keys of their read-back got 503, so their last figures say nothing.
Three runs under less load gave 0.71 to 0.72.

**Causes.** Sponsors count bytes that no object needs, and each adds to the budget. No stand-in held a copy when those figures were taken. The run with 0.90 was not traced.

1. A writer that changes volume can leave a block behind. The index names only uploads, so that stray looks live. Strays of 1.1 and 1.8 MB, beside 22.6 MB of objects, gave 0.746 and 0.771.
2. A failed or deleted upload counts until its partition says otherwise. If that does not answer, the sponsor asks again only in its routine, or once the store has grown. This was shown only in a simulation.

**Fix.** For the first, a block now [stays in its volume](bug-moved-block-stays.md) when holders pause. That entry has what is left. For the second, a sponsor repeats a count that some partition did not answer: after five minutes, then at doubling pauses, and only by day.
The overloaded runs were not repeated.

**Test.** `TestFailedUploadsStopPayingForSparesOnceTheIndexAnswersAgain`
