Packages: roster. Release: 0.4. Status: current.

# After an upgrade, expelled members returned and admitted ones were shut out

**Found by** a model reviewer of the roster in Go tests, and a model tester of the commands on real processes.

**How it showed.** Decisions made under 0.1 or 0.2, and never settled, lapsed when a voter ran `keyroute device rekey`. They also lapsed by themselves two weeks after the upgrade,
if a voter had ever revoked anything, even a dead laptop. Nobody was told.

**Cause.** Those releases signed votes with the member's key, which a stolen device keeps. So all of a member's were made void at any new era, or in the second week after any revocation.

**Fix.**
- They are in doubt only if one of the member's *own* devices is shut out. A donated laptop never held that key, and new keys alone say nothing of a thief.
- The second weekly settlement lists the votes in doubt that hold up a decision, and those go on counting. Later ones are void, as before.
- `device rekey` casts such votes again as this device's ballots, in the same step as the new keys. It lists them, and those that have ended.

**Tests.** `TestNeitherAnUpgradeNorNewKeysUndoADecision` in `internal/roster/ledger`. `TestAThiefVotesNoMoreWithTheMembersKey` guards the other side.

**Cost.** Weekly settlements have one more list. A deciding vote that a thief cast with the member's key before the second week stands until the member withdraws it.
An admission that 0.3 made void for these reasons is in force again if the roster still holds its votes.

**Not covered.** An expulsion that 0.3 has already made void has lost that vote from the roster, and needs it cast again.
`device revoke` still ends all of a member's unsettled votes from those releases, since none names its device. It lists them.
