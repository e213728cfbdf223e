Packages: roster. Release: 0.4. Status: current.

# Revoking a lost phone undid an expulsion that was final

**Found by** a model tester of members and keys, on real processes. A model reviewer of the roster found the same for an admission, after a burglary.

**How it showed.** The keepers of all three homes expelled a member while one laptop slept. That laptop's keeper then revoked the phone that he had voted from.
The member was back, read a later object and deleted it, and nobody was told.

**Cause.** A revocation has no date, so it counted against the last settlement. Only the same home's laptop could stand in for the phone, and it was asleep or revoked too.

**Fix.**
- A laptop signs that it has *seen* the last settlement hold. It does not if it already knew of a revocation that spoils it, so that ballot dates the settlement.
  With one witness that is not itself revoked, revoked devices' signatures on that settlement still count. The majority that it needs is unchanged.
- Of two rival settlements, the one with more witnesses counts, up to *t*. A vote that arrives days late could otherwise replace what all had seen.
- `device revoke`, `device rekey` and `home close` sign and witness the last settlement from this device if they would otherwise undo it.
  At first they only signed. The random histories then undid a settlement by revoking its witnesses one after another.
- `members` says so while the last settlement has fewer than two witnesses. `device revoke` marks the unsettled decisions that have lapsed.

Earlier releases' countersignatures are not taken for witnesses. That would revive a settlement that 0.3 had already dropped, perhaps in place of a later one.

**Tests.** In `internal/roster/ledger`: `TestWhatLaptopsSawSettledOutlastsAnyHomesRevocations`, `TestAWeeklySettlementOutlastsALaptopThatSignedIt`, `TestALateRivalReplacesNoSettlementThatLaptopsSaw`,
`TestARevocationUpholdsASettlementThatNoLaptopHasSeen`. `TestALaptopThatKnowsOfARevocationWitnessesNothingThatNeedsTheDevice` guards the other side.

**Cost.** Ballots have one more field, and the roster keeps up to *t* more of them. Until the week that records a revocation, a thief and one keeper with altered programs can
complete a settlement that lacked only the thief's signature. Before, that took all of its signers.

**Not covered.** A decision that is in force but not settled still lapses with a revoked device's vote, as a thief may have cast it.
