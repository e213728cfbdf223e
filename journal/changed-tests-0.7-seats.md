Packages: index. Release: 0.7. Status: current.

# Tests that changed with the last losses of the index

For a second party to check.

## A power cut waits for no lost seat

P35 forbids the wait that these tests demanded. Release 0.6 did not have it.

| Test | Change |
|---|---|
| `TestAfterAPowerCutAFewHomesWaitUntilTheLastSeatIsBackOrLost` | Replaced by `TestAfterAPowerCutAFewHomesGoOnWithoutOneSeat`, which demands the opposite, and `TestAFewHomesGiveASlowerSeatTimeToShowOldDisksUp`. |
| `TestTwoOldDisksUndoNoWriteWhileASeatIsAway` | Split. With the writer on, it is `TestTwoOldDisksUndoNoWriteOfADeviceThatIsOn`, unchanged. With a standby, the write must now be served without the wait. With nobody who knows, it is an expected failure of the limit `several-old-disks`. |
| `TestANewDeviceLosesNoWriteOnAForgottenBranch` | An expected failure of that limit: two images, and all who know are cut off. |

## Even epochs

Most changes only follow the new sizes. No limit of time was raised but those that are marked.

| Tests | Change |
|---|---|
| Those that await or count 5, 7, 9, 11 or 13 seats, or script a bare majority of them: in `bench`, `wide`, `night`, `terse`, `lone_freeze`, `sick`, `seats`, `shut`, `quota`, `excess`, `revoked`, `limits`, `owls`, `outpaced`, `proposer`, `few`, `hints`, `misled` and `collude`, and `TestARestoreWaitsForEveryDevice` | The same script, with the size that those homes now have. |
| `TestWritingToTheEmptiestSeatGainsLittle`, `TestAChangeWaitsForNoCopy`, `TestWhatALaptopLeavesDisplacesNothing`, `TestAStandbyThatWasAwayComesToTheSeatsDigest`, `TestACopyComesFromAllSeatsAndThenOnlyWhatChanged`, `TestALargeBucketIsSampledAndItsPacksAreOnTheStandby`, those of removed laptops, and two of guests in `successor` | More homes, so that there is still a standby, or a home left. |
| `TestSeatsOfAnOldPartitionMoveWhileObjectsAreReplaced`, `TestCopyOfASourceThatIsThenDeleted`, `TestLongUploadSurvivesSeatMoves`, `TestASnapshotFollowsTheSeats` | They closed every seat's lid, which would now leave one home. They close as many as before, and the last closes six of eight. |
| `TestSeatVotesTwice`, `TestSeatForgetsAWrite`, `TestLyingProposerEmptiesHostsThatHaveSigned`, `TestIdleGatewayDoesNotWaitForItsSleepingSeats` | They run at level 3. Their harm, or their hearing, cannot be staged in an even epoch. |
| Those of 0.4's rescues, and `TestLettingGoFreesWhatOnlyRestartedStandbysName` | They begin at level 3, and rise to 4 before what they check. |
| `TestADeviceWaitsForASeatThatHasItsOwnWrite`, and the scenes `successor` and `lacking` | Five homes, as they need five seats. |
| `TestGatewayFindsSeatsWhenAllItKnowsSleep` | **A move may take 15 s and not 5**, as ten seats wait for further lids. The eighth sleeper wakes before the last read, whose limit is as before. |
| `TestASeatThatCannotProveItsRecordStopsNoChange` | **Its widest case has twelve seats and not nine. That and a new one of six may take 6 s and not 5.** They took up to 5.2 s. |
| `TestThreeHomesWinNoMajorityByClaimingToStayAwake` | They now get three seats of eight. It checks that the first five homes keep theirs. |
| `TestAForgedTrailIsNotBelieved`, `TestTwoFoundersWhoAloneAreAwakeMisleadNoNewDevice` | The founders are off for 2 s before they lie. Whether the seats noticed them had hung on the order of two timers. |
| `TestPresentMajorityDestroysNothing`, `TestAMajorityOfSeatsHidesNoWriteFromADeviceThatHasSeenIt`, `TestALyingWardenNeitherEmptiesACarrierNorSeatsEmptyHosts` | They passed with the old sizes, but no longer staged their attack. `TestGuards` showed that. |
| `loseMajority` in `successor` | It cuts half of an even number, which is enough. |
| `TestAWriteThatLacksOneSeatHasTheSeatsChanged`, `TestAFalseReportOfABareMajorityEndsNoEpoch`, and five guards | Deleted with what they tested. `TestABareMajorityTakesAWriteAtOnce` replaces the first. |
| `TestALyingProposerForksNoEpochByVotingTwice` | The liar also keeps the decided value to itself. |

## The summons

| Test | Change |
|---|---|
| The two expected failures of `old-disks-unopposed` | They must pass. In the first no read may succeed at any time, and in the second the device reads nothing. |
| `TestADeviceTakesNoOldAnswerAfterARestart` | The seats ignore the device's hails too, or they would refuse before it could. |
