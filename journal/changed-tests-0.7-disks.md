Packages: index. Release: 0.7. Status: replaced by [waiting for the absent seat](index-no-leaps.md).

# Tests that changed with leaps and restores

A second reader has [read the list](roster-third-pass.md#the-changed-tests).

| Test | Change | Why |
|---|---|---|
| Those of the keeper's word, in `internal/index` and `e2e` | They give no word, and expect the same answers once the devices are on. Those of a wrong word expect a refusal. | The word is gone. |
| `TestTheKeeperIsAskedAboutEveryRunSinceTheSeats`, `TestAWordIsInNoImageOfTheDisk` | They are `TestADiskThatWasPutBackStaysShortAfterFurtherRuns` and `TestAnImageFromAfterALeapUndoesNoWrite`. | Likewise. |
| `TestAMistakenWordEndsOnceAnotherLaptopNamesAForgottenRun`, `TestTwoHomesOfThreeGoOnAfterTheUpgradeOnTheirKeepersWord` | Deleted. | Nothing is left that they tested. Below level 4, two rebooted homes of three wait. |
| `TestEmptyPartitionsOutlastManyQuickRestarts` | After reboots it waits 10 s more. | A laptop gives the third 15 s to start. A word was given at once. |
| `TestRunsFromBeforeDamageAreLeftOut` | It is `TestAFileShowsHowFarARunGotUnlessItWasPutBackOrMended`. | Runs are no longer dated. |
| `TestStopsOfThreeHomes` | It fails at any stop with three seats and one laptop away, and counts leaps. | Nobody is asked. |
| The simulator's fault "reboot and the keeper's word", and the scene `keepers-word` | They give no word. The scene is `two-of-three`, with the same minute. | Likewise. |
| `TestASeatThatWasLeftOnAnotherBranchJoinsAndKeepsItsRecords`, `TestALaterEpochStopsSeatsThatWentOnFromImages`, `TestAFalseMarkStopsNoPartitionByItself` | They run at level 3. `TestThreeImagesOfFourUndoNoWrite` and `TestAFalseMarkStopsOnlyBucketsThatItsSenderMayWrite` are for level 4. | The first two expect a lost write. A liar now stops their own buckets. |
| `TestADeviceTakesNoOldAnswerAfterARestart` | The seats cannot ask for marks. | They would refuse before the device could. |
| `TestADeviceFindsOutThatTheSeatsLackAWrite` | The name is written again only once both devices have forgotten their marks. | Until then the bucket refuses. |
| `TestHostsSayWhatAPartitionWaitsForWheneverASurveyFindsItStuck`, with a full disk | One device is off. | It would not be stuck otherwise. |
| `cutPower` in `e2e` | One of the two laptops comes back with a copy of its index. | Likewise. |
| `TestTwoRestoredFilesLoseNoWrite` | It also writes over the file alone, and checks that each laptop notices. | A leap would otherwise hide a laptop that does not. |
| `TestForgettingErasesWhatWasDeletedSinceARestore`, `TestASuccessorCollectsOnlyWhatNobodyCanStillRestore` | Forgetting fails until the owner lets go. So the second makes its garbage from uploads, which have no past: an unfinished one in the old bucket, and an aborted one in the new. | That is the fix. |
| `TestABucketThatOnlyAGuestHasWrittenToIsListed` | It runs on real seats, with a rescue in the roster. | The fix asks the laptops. |
| `TestADeviceThatNoRestoreHasHeardOfSeesNoOldBucket` | Its device is marked as recovered, and must be refused. | `recover` marks it so. |

## When leaps were deleted

A second reader has [checked these](old-disks-and-liars-checked.md#the-changed-tests).

| Test | Change | Why |
|---|---|---|
| `TestTwoSeatsOfThreeGoOnAfterRebootsOnceTheDevicesConfirm`, `TestTwoLaptopsOfThreeMayBeShutDownEveryNight` | They are `TestTwoSeatsOfThreeWaitForTheThirdAfterReboots`: a refusal, a report that names the third, and the write once it is back. | P18 has changed. |
| `TestTwoHomesOfThreeGoOnAfterAPowerCutOnceTheDeviceConfirms`, `TestALaptopThatStillHasNeverRestoredStartsAndSaysSo` | They are `TestTwoHomesOfThreeWaitForTheThirdAfterAPowerCut`. | Likewise. |
| `TestThreeSeatsGoOnAfterAPowerCutThoughOneDiskIsFull`, and the shutdowns of `TestEmptyPartitionsOutlastManyQuickRestarts` | They expect a refusal, and then service once the third seat can vote. | Likewise. |
| `TestARebootWhileOneOfThreeIsAwayEndsUnaided`, `TestAPowerCutThatOneSeatOfThreeDoesNotSurviveEndsUnaided` | They are expected failures of `one-home-stops-all`. The one that needed no device is deleted. | Likewise. |
| `TestARebootedSeatGoesOnBesideAFellowWhoseDiskHasRecovered`, `TestTwoSeatsOfThreeGoOnAfterOneOpensItsFileLate` | The node restarts with no reboot. | Likewise. |
| `TestStopsOfThreeHomes` | A stop is allowed while one laptop is away and another has rebooted. | Likewise. |
| The scenes `two-of-three` and `third-home-lost` | The first brings the third laptop back before its minute. In the second, members restore. | Likewise. |
| `TestAfterAPowerCutOnlyOwnersWithADeviceOffWaitForTheLastLaptop` | It is `TestAfterAPowerCutAFewHomesWaitUntilTheLastSeatIsBackOrLost` and `TestAfterAPowerCutManyHomesGoOnWithoutOneSeatOrAnyDevice`. | No device confirms. |
| `TestForkedEpochsLoseNoWriteOfEitherBranch`, `TestANewDeviceLosesNoWriteOnAForgottenBranch` | The side with the images must refuse, and every write must be read afterwards. The first is `TestAnImageThatForgetsEpochsBeginsNoSecondBranch`. | No second branch begins. |
| The other tests of leaps, books, commits' numbers and unused partitions, and their guards | Deleted. | So is what they tested. |
| `TestTwoOldDisksUndoNoWriteOfADeviceThatIsOff` | Deleted. It was an expected failure. | Its case is [a limit](../docs/limits.md#several-old-disks). |
| `cutPower` and `TestRescueNamesAHomeThatIsLostInAPowerCut` in `e2e` | They are as in 0.6 again. | A reboot is enough to be stuck. |
| `TestPowerCutWithAnOldDisk`, `TestPowerCutWithTwoEmptyDisks`, `TestRottenRecordStopsNeitherReadsNorMoves`, `TestAFailedWriteNeverReplacesALaterOne`, `TestASeatThatWasLeftOnAnotherBranchJoinsAndKeepsItsRecords`, `TestALaterEpochStopsSeatsThatWentOnFromImages` | The seats that stay off are judged gone. The last two run at level 4 again. | The others would wait for them, which would hide the rules that these test. |
| `TestThreeImagesOfFourUndoNoWrite` | If the three have forgotten epochs, the bucket refuses and the write is found for a restore. | They count as empty disks, as in 0.6. |
| `TestOldDiskRevivesNoForgottenWrite` | Every seat comes back. The image is of the epoch just before its seat, and must hold the forgotten write. It runs at levels 3 and 4. | The others would wait for a seat. And in 5 runs of 24, two changes ended before the power cut, so the disk counted as empty and the missing guard went unnoticed. From level 4 a second rule hides that too. |
| `restore`, a helper of the tests in `internal/object/rescue` | It gives `--lost-for-good`. | Many of them lose too many homes to go on without it. |
