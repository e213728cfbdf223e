Packages: repair, placement. Release: 0.7. Status: current.

# Tests that changed with places and repair by risk

| Test | Change | Reason |
|---|---|---|
| `TestPlacementByHabitIsPartOfTheFormat` | Runs at level 3, with the same digest | It pins the placement of 0.6. `TestPlacesArePartOfTheFormat` pins that of level 4. |
| `TestAClaimGainsNoSecondCopyAndLittleData` | Looks at all volumes, and not the first 1,500. The limits are the same. | Volumes now gain by groups of 16, so one group was 1% of that sample. |
| `TestReadersFindEveryCopyWhileItFollowsHabits` | Checks that the succession begins with the plan, in place of calling `countHomes` | That function now takes places. |
| `TestDropRefuses` | Runs at levels 3 and 4. Its hooks match both calls that ask for proofs, and a lying host lies in both. | At level 4 blocks are vouched for in batches. |
| `TestAHostThatNeverRepliesStopsNobodysRepair` | Also stalls the new call | The same |
| `TestASmallObjectThatChangesVolumeLeavesNoBlockBehind` | Became `TestABlockThatTwoHoldersFailLeavesNoCopyInAnotherVolume`, which must pass. A harder case is the expected failure. | The bug is fixed where a host can stand in. |
| `TestFailedUploadsStopPayingForSparesOnceTheIndexAnswersAgain` | No longer expected to fail | Fixed |
| `TestEachCauseOfUpkeepIsBookedApart` | Uses the model's new form, with the same limits, and also compares waiting with not waiting | |
| The lab's audit, `repair_late` and `Settled` | Among 20 homes or more, within 14 compressed days of a loss, it passes a block with two copies and two rows or a spare copy in a third home. It counts those apart. | That is the new promise. It affects `dark-home`, `dark-nights` and `evening-dark-home`, which were not run again. |
