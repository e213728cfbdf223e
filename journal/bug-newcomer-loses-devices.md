Packages: roster. Release: 0.4. Status: current.

# Later newcomers took devices from an earlier one

**Fixed.** Found by a model tester of the latest fixes, on real processes.

**How it showed.** Among 255 members, a newcomer added 15 devices in the first week. [The bounds](bug-six-seniors.md) began, and 30 others were vouched for. She then had ten devices, and the others' blocks were not repaired.

**Cause.** Open admissions are applied in no order of time. So later newcomers came before her, she counted as having joined 256 others, and her claims were dropped.

**Fix.** The last places that are not rationed go to those of whom the last weekly settlement gave notice, as the next will admit them first (`rationInTurn`).
That changes only who is rationed among the unsettled, once the bounds have begun. Settlements fold as before, and so does a roster of 0.3, which has no bounds.

That left a newcomer who was not given notice of, as when a senior objects. To put the bounds off for her would let three seniors keep them off.
So the settlement that begins the bounds now [names whom it spares](bug-six-seniors.md). The first fix stays for rosters whose bounds began under 0.4.

**Tests.** `TestLaterNewcomersTakeNoDeviceFromAnEarlierOne` and `TestLaterNewcomersTakeNoDeviceFromOneWhoIsHeldUp`.
