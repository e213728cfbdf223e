Packages: repair. Release: 0.4. Status: current.

# The ration of spare copies depended on the order of reports

**Found by** a run of the whole CI on a busy machine: `TestSparesGoToSmallObjectsWithinTheBudget` had 228 spare copies of small blocks where 300 fit. It did not fail again in 23 runs, nor in 25 of the code before the fixes to repair.

**Cause.** When a report takes the ration over the budget, the tally makes a new one at once, from the reports so far. A ration stands while it spends about as much as a new one would, whatever it spends it on.
So after some orders of reports, large uploads kept copies that small objects should have had. Feeding the tally reports in random orders shows that, so it is the likely cause of that run.

**Fix.** Such a ration is a makeshift, and the tally's next round works it out afresh.

**Test.** `TestTheRationDoesNotDependOnTheOrderOfReports`.
