Packages: roster. Release: 0.6. Status: current.

# A withdrawn release was carried again, and laptops installed it

**Found by** a model tester of upgrades and the roster, on real processes.

**How it showed.** A senior withdrew their vote on a second device, and later revoked that device. A laptop that had been off handed the old vote round, and the laptops that follow releases ran it.

**Cause.** That of [withdrawn-expulsion-returns](bug-withdrawn-expulsion-returns.md): the withdrawal was dropped with its device. The member's next vote then also started from sequence number 1, so an old vote could outrank it.

**Fix.** The same rule. A new vote goes on from the revoked device's number, but always leaves room for a withdrawal.

**Tests.** `TestAWithdrawnReleaseOutlastsARevocation` and `TestOnlyTheLastWordCountsInAnyOrderOfDelivery`, in `internal/roster/ledger`.

**Cost,** and what is not covered below level 3: as in that entry.
