Packages: e2e. Release: 0.4. Status: current.

# A test's wait could match a vote that had been withdrawn

**Found by** a model reviewer of CI: `TestAnExpulsionIsFairAndCanBeUndone` printed "1 of 3" for "2 of 3" in one of two starved runs.

**Cause.** The test's, by reading. It votes, withdraws and votes again, and the next voter's wait could match the first vote.

**Fix.** It waits until the other voters list the first vote, and then until they do not. That also checks that a withdrawal spreads, which nothing did.

**Cost.** Two more waits. [CI's repeats](ci-repeats.md) has the counts.
