# Two changes of the roster that cross can undo one of them

**Open.** It is what the fixes of [invitation-twice](bug-invitation-twice.md) and [handover-drops-laptop](bug-handover-drops-laptop.md) left.

**Cause.** Each laptop takes a statement without asking the others. Two that have not compared can each admit a user of one code, or one can add a laptop while the other hears of a hand-over.

**Not built.** To keep both users changes the tally, which every node must work out alike, and lets one code admit any number. To admit only after most homes have heard is a new round of calls.
To fetch the roster just before either step only narrows the race.

**Test.** `TestNobodyWhomAnInvitationHasAdmittedIsPutOutAgain` is the expected failure. The hand-over has none.
