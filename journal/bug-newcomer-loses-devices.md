# Later newcomers took devices from an earlier one

**Open** for an admission that is held up, and fixed otherwise. Found by a model tester of the latest fixes, on real processes.

**How it showed.** Among 255 members, a newcomer added 15 devices in the first week. [The bounds](bug-six-seniors.md) began, and 30 others were vouched for. She then had ten devices, and the others' blocks were not repaired.

**Cause.** Open admissions are applied in no order of time. So later newcomers came before her, she counted as having joined 256 others, and her claims were dropped.

**Fix.** The last places that are not rationed go to those of whom the last weekly settlement gave notice, as the next will admit them first (`rationInTurn`).
That changes only who is rationed among the unsettled, once the bounds have begun. Settlements fold as before, and so does a roster of 0.3, which has no bounds.

**Still open.** If she was not given notice of, as when a senior objects, others can take those places or be settled before her.

**Not done.** To put the bounds off for her in a cooperative of any size would let three seniors keep them off in all of those too. A full fix has the settlement that begins the bounds name whom it spares, which is another format.

**Tests.** `TestLaterNewcomersTakeNoDeviceFromAnEarlierOne`. `TestLaterNewcomersTakeNoDeviceFromOneWhoIsHeldUp` is the expected failure.
