Packages: roster. Release: 0.6. Status: current.

# A withdrawn vote came back, and a member was expelled with two votes

**Found by** a model tester of upgrades and the roster, on real processes.

**How it showed.** A senior voted to expel, withdrew that on their tablet, and later revoked the tablet. Two others voted. When a laptop that had been off was switched on, the member was expelled, and among few homes that was final.

**Cause.** Nodes keep only a member's last ballot, and dropped it once its device was revoked. Nothing then outranked the earlier ballot, which the sleeping laptop still had.

**Fix.** A member's last word outranks the earlier ones even after its device is revoked, and then counts as no vote. `ledger/lastword.go` has that rule once, for motions, objections, the settlements that ride on votes, and [releases](bug-withdrawn-release-returns.md).
In 0.6 the rule started at level 3, as nodes of 0.5 forget such a word, and the revoking device also signed that the member had no vote. That missed a withdrawal of which it had not heard.
Since no rollout begins below level 3, the rule now holds at every level, and that signature is gone. Only the last settlement's firmness looks at last words, so stored history folds as before.
`device revoke` now also lists the objections and the votes on releases that it ends.

**What would have failed.** These were rejected on paper.

- Only signing again at the revocation misses a withdrawal that the revoking device has not heard of.
- Only keeping the revoked device's word lets its thief sign the highest sequence number, and so silence the member for good. So each vote now says how many revocations its signer knew of, and no revoked device outranks one that knew of them all.
- Ordering all words by that count would ignore a withdrawal from a device of 0.5, which sends none.

**Tests.** `TestAWithdrawnExpulsionOutlastsARevocation`, `TestAThiefCannotOutrankAVoteCastAfterTheRevocation`, `TestAWithdrawalThatTheRevokingDeviceHasMissedStaysInForce`, and the property test `TestOnlyTheLastWordCountsInAnyOrderOfDelivery`, in `internal/roster/ledger`.

**Cost.** Ballots and endorsements have a new field, which 0.5 ignores. From level 3, a thief with a member's help can cancel the unsettled votes that their victim cast before the latest revocation, until the victim casts them again.

**A second cause.** The roster keeps 24 withdrawals and objections of one member on open motions of one kind that are not in force. One more dropped a withdrawal, and a laptop that had slept brought the vote back.
A device now casts no vote whose withdrawal would not fit, and from level 4 objections are counted apart (`TestNoNumberOfWithdrawalsOrObjectionsBringsAVoteBack`). After 24 withdrawals, a settlement must drop one of those motions first.
