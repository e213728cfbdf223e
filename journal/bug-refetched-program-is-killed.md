Packages: launch, roster. Release: 0.6. Status: current.

# A program that was fetched again never passed its trial, and was killed

**Found by** a model tester of upgrades and the roster, on real processes.

**How it showed.** An upgraded node's program was damaged, and the installed one put it together again. It worked, and was killed three minutes later for having "hung".

**Cause.** A program said that it was well only until the record named it as current. The record already did, from its first trial.

**Fix.** A trial lasts until the record names no next program, which only the supervisor brings about.

**Test.** `TestAProgramThatIsFetchedAgainPassesItsTrial` in `e2e/upgrades`.

**Cost.** None.
