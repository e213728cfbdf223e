# A withdrawn vote came back, and a member was expelled with two votes

**Found by** a model tester of upgrades and the roster, on real processes.

**How it showed.** A senior voted to expel, withdrew that on their tablet, and later revoked the tablet. Two others voted. When a laptop that had been off was switched on, the member was expelled, and among few homes that was final.

**Cause.** Nodes keep only a member's last ballot, and dropped it once its device was revoked. Nothing then outranked the earlier ballot, which the sleeping laptop still had.

**Fix.** A member's last word outranks the earlier ones even after its device is revoked, and then counts as no vote. `ledger/lastword.go` has that rule once, for motions, objections, the settlements that ride on votes, and [releases](bug-withdrawn-release-returns.md).
Nodes of 0.5 forget such a word, and all nodes must count alike, so the rule starts at level 3. At any level, the device that revokes another also signs that the member has no vote wherever the revoked one had changed their mind. 0.5 understands that.
`device revoke` now also lists the objections and the votes on releases that it ends.

**What would have failed.** These were rejected on paper.

- Only signing again at the revocation misses a withdrawal that the revoking device has not heard of.
- Only keeping the revoked device's word lets its thief sign the highest sequence number, and so silence the member for good. So each vote now says how many revocations its signer knew of, and no revoked device outranks one that knew of them all.
- Ordering all words by that count would ignore a withdrawal from a device of 0.5, which sends none.

**Tests.** `TestAWithdrawnExpulsionOutlastsARevocation`, `TestAThiefCannotOutrankAVoteCastAfterTheRevocation`, and the property test `TestOnlyTheLastWordCountsInAnyOrderOfDelivery`, in `internal/roster/ledger`.

**Cost.** Ballots and endorsements have a new field, which 0.5 ignores. From level 3, a thief with a member's help can cancel the unsettled votes that their victim cast before the latest revocation, until the victim casts them again.
A device that stays at 0.5 does not keep a revoked device's word. If it did the revoking, its next vote on that question may not count until it is upgraded.

**Not covered.** Below level 3, the vote can still return if the revoking device runs 0.5, or had not heard of the withdrawal. That is `withdrawn-vote-below-level-3`, and `TestAWithdrawalThatTheRevokingDeviceHasMissedStaysInForce` is its expected failure.
By reading, the roster's bounds can also drop a withdrawal: it keeps 24 of one member on open motions of one kind that are not in force. That was not tried.
