Packages: block. Release: 0.7. Status: current.

# One member could have lenders passed over, and one laptop can spoil parity

**Fixed for lenders, and open for parity** as `spoilt-parity`. Neither gives a wrong answer.

**Cause.** A broker believed any complaint of a lender, and each doubled the suspension, up to an hour. Nothing checks a row of parity but the block that is rebuilt from it.

**Fix, for lenders.** A complaint counts only from a reader that was referred there. That alone would cost a liar one call, so each member's also counts once, until the lender has had ten quiet minutes.
One member can now have a lender passed over for under two minutes in an hour.

**Cost.** A broker keeps up to 2 KB more for each lender. A bad lender with a single reader is suspended only briefly.

**What is left.** One laptop makes a group's rows, and only a rebuilt block shows them to be wrong. A second laptop would have to fetch all eight blocks of each stripe to check them, so there is no small fix.

**Tests.** `TestAFalseComplaintHasNoLenderPassedOver` and `TestOneMemberHasALenderPassedOverOnlyOnceInAWhile`.
