# One member could have lenders passed over, and one laptop can spoil parity

**Narrowed for lenders, and open for parity.** Neither gives a wrong answer.

**Cause.** A broker believed any complaint of a lender, and each doubled the suspension, up to an hour. Nothing checks a row of parity but the block that is rebuilt from it.

**Fix, for lenders.** A complaint counts only from a reader that was referred there. That alone would cost a liar one call, so each reader's also counts once, until the lender has had ten quiet minutes.
One device can now have a lender passed over for under two minutes in an hour.

**Cost.** A broker keeps up to 2 KB more for each lender. A bad lender with a single reader is suspended only briefly.

**What is left.** A member can complain from many devices. Parity is as it was.

**Tests.** `TestAFalseComplaintHasNoLenderPassedOver` and `TestOneReaderHasALenderPassedOverOnlyOnceInAWhile`.
