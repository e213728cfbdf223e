Packages: repair. Release: 0.6. Status: current.

# After a passing disk error, `lend off` never freed the disk

**Found by** a model tester of the blocks, on real processes.

**How it showed.** The disk of `lent/` was read-only for 25 s. Afterwards `lend off` said that it was deleting, and nothing went until a restart.

**Cause.** Three failed writes make a store sick, and only a proof cures it. Nothing ran proofs for a lender's store.

**Fix.** While its store is sick, a lender tries one proof in each round. A sound disk gets none, so an idle device still writes nothing.

**Test.** `TestALenderGivesItsDiskBackAfterAPassingFault`.

**Cost.** None.
