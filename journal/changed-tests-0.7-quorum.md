Packages: index. Release: 0.7. Status: current.

# Tests that changed with the rules against one lying seat

The rules are in [their entry](one-liar.md). A second reader has [read the list](roster-third-pass.md#the-changed-tests). No limit of time was changed.

| Test | Change | Why |
|---|---|---|
| `TestOneSeatThatForgetsAWriteMakesNoReadStale` | It writes to as few seats as will acknowledge, in three ways, among 7 and 13. | Four of seven no longer acknowledge. |
| `TestAPartitionLeavesRemovedLaptopsThatHoldEverySeat` | The write reaches a write quorum. One of the two that die now had it. | The same. One survivor still lacks it. |
| `TestNoRescueIsTakenWhileMostSeatsSleep` | The write reaches five of seven. | The same |
| `TestSeatForgetsAWrite`, `TestADeviceWaitsForASeatThatHasItsOwnWrite` | Five seats in place of seven | Their premise, that one seat hides a write, holds only in a narrow epoch. |
| `TestTheLastWriteOfARevokedDeviceIsKept`, `TestARevokedDevicesTrueWriteStopsNoBucketForGood` | They run at level 3. | They expect a refusal, and at level 4 the endorsement gives the right answer at once: `TestAnEndorsementShowsThatALoneRecordIsTrue`. |
| `TestARemainingDevicesRecordsAreNotDoubted` | It runs at level 3. | At level 4 all records are. |
| `TestALyingSeatCannotPassOnRecordsWithoutLimit` | It runs at level 3. | It expects a seat to take half of the limit at least, and at level 4 that takes none. |
| `TestARestoreTakesNoRecordOfARevokedDeviceOnOneHomesWord` | The epoch ends after the writes. | Their tickets let other homes copy them, so they were not on one home's word. |
| `TestLyingProposerNamesEmptyHosts`, `TestAcceptedValueWhoseHostHasGone`, `TestALyingProposerCannotLeaveTheLoserOut`, `TestLyingProposerCannotEmptyAPartitionByAFalseStart`, `TestLyingProposerCannotMakeOneVoidEpochAfterAnotherAtOnce` | They run at level 3. | They need votes for a false start, which level 4 refuses: `TestALyingProposerNamesNoStartThatLacksAWrite`. |
| `TestAChangeEndsWhateverEarlierBallotsHaveLeft` | It runs at both levels, but for one case. | No promises allow a second value after one that four of seven have accepted. |
| `TestALaterWriteOnOneSeatCoversNoForgery`, `TestCutOffMinorityMovesNoSeat`, `TestPowerCutWithTwoEmptyDisks`, `TestAWriteThatAnEpochBeganWithoutNeverTakesEffect`, `TestASleeperWithManyFailedWritesIsNotCopiedFrom` | They run at both levels. | At level 4 the new rules back their guards up, so they passed without those. The second also checks that the minority begins no epoch. |
| The other tests of lying proposers | Their proposals carry the promises that the seats would give. | Otherwise they would be refused before the rule under test. |
| `TestAHiddenLockKeepsItsVersionUntilItEnds` | Two altered seats hide the lock, in place of one. | One no longer can. |
| `hearLast` | It also waits for `index.holds`. | That call replaces `index.vouch` at level 4. |
| `TestALiarKeepsNoWriteOutOfTheNextEpochWhileASeatSleeps` | It is marked as the limit `one-liar-among-three`. | It has three seats. |
