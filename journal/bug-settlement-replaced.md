Packages: roster. Release: 0.4. Status: current.

# Replacing the last settlement un-admitted a member, or skipped the week for objections

**Found by** a model reviewer of the roster, in Go tests.

**How it showed.** One of three keepers revoked both his device and his laptop in the week of a final admission. The newcomer was locked out, and the roster forgot her device.
And after a weekly settlement was replaced, the next two came together, so a motion was final within minutes of its votes.

**Cause.** For the first, see [the settlement that a revocation undid](bug-final-undone.md). The roster also kept no evidence of the votes for a motion once it was closed.
For the second, a laptop began its count again only when the number of weeks rose above the highest that it had seen.

**Fix.** Witnesses keep the settlement standing, and the evidence is kept. A laptop begins its count again whenever the latest weekly settlement is another one.

**Tests.** `TestWhatLaptopsSawSettledOutlastsAnyHomesRevocations` in `internal/roster/ledger`, and `TestKeepersHaveAWeekToObjectAfterASettlementIsReplaced` in `internal/roster/clerk`.

**Cost.** A replaced settlement delays the next by up to a week. `week.json` has one more field.
