# Tests that changed with places and repair by risk

| Test | Change | Reason |
|---|---|---|
| `TestPlacementByHabitIsPartOfTheFormat` | Runs at level 3, with the same digest | It pins the placement of 0.6. `TestPlacesArePartOfTheFormat` pins that of level 4. |
| `TestAClaimGainsNoSecondCopyAndLittleData` | Looks at all volumes, and not the first 1,500. The limits are the same. | Volumes now gain by groups of 16, so one group was 1% of that sample. |
| `TestReadersFindEveryCopyWhileItFollowsHabits` | Checks that the succession begins with the plan, in place of calling `countHomes` | That function now takes places. |
| `TestDropRefuses` | Runs at levels 3 and 4. Its hooks match both calls that ask for proofs, and a lying host lies in both. | At level 4 blocks are vouched for in batches. |
| `TestAHostThatNeverRepliesStopsNobodysRepair` | Also stalls the new call | The same |
