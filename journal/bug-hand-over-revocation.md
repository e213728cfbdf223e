Packages: roster. Release: 0.4. Status: current.

# A hand-over readmitted revoked laptops

**Found by** a model reviewer of the roster, in Go tests.

**How it showed.** A keeper revoked a stolen laptop while the hand-over of its home awaited votes, and the laptop was a host again once that carried.
If the heir revoked one and the hand-over then lapsed for a moment, the roster dropped the revocation for good.

**Cause.** Only the revocation of a laptop's *present* owner counted or was kept, and an unsettled hand-over flips who that is.

**Fix.** Both parties' revocations count from when the hand-over has had their votes and *t* in all, until the first weekly settlement after it is closed. That settlement records them,
and a recorded laptop stays revoked whoever keeps it. The keeper's own vote is required, or three members could revoke any home's laptops by proposing to hand it over.

**Tests.** In `internal/roster/ledger`: `TestALaptopRevokedWhileAHandOverIsVotedOnStaysOut` and `TestAHandOverThatLapsesUndoesNoRevocation`.
`TestNobodyRevokesAnothersLaptopByAHandOverOfTheirOwnMaking` guards the other side.

**Cost.** With an altered program, a former keeper can revoke the home's laptops for up to a week after the hand-over, and an heir for as long as a lapsed one stays open.
Those laptops still serve their copies. A laptop that a hand-over had readmitted under 0.3 is revoked again, if a weekly settlement had recorded it.
