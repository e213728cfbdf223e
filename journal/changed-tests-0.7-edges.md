# Tests that changed with late requests and restored keys

[A second party has checked these](trust-and-edges-checked.md#the-tests).

| Test | Change | Why |
|---|---|---|
| `TestARelayedWriteThatArrivesLateReplacesNoLaterOne`, `TestARelayedSettingThatArrivesLateReplacesNoLaterOne`, `TestARequestWhoseClientWasCutOffFromAProxyReplacesNoLaterWrite` | The request is 2.1 s late, where it was up to 1 s. **That asks less.** At one gateway both writes now share a second, which asks more. | One that is less late looks like a racing write, which [may not be refused](bug-cut-off-client.md#one-rule). |
| `TestARelayedClientIsNotRefusedForItsOwnWritesBelowLevelFour` | It runs at both levels, and has lost its last words. Its client's clock is right, where it was a minute slow. **That asks less.** | A slow clock's writes look late. |
| `TestARelayedWriteThatArrivesAfterAThirdReplacesNoLaterOne` | A case of `TestALateRequestReplacesNothingWhateverFollowedIt` | It was expected to fail. |
| `TestADeviceThatGoesBackInTimeGetsItsKeysAndSettingsBack` | It gives the owner's word, and checks the removed key both before and after. | A copy no longer accepts itself. |
| `TestARestoreThatDeletesBringsNoKeyBackThatWasRemovedOnAStoppedNode` | Replaced by `TestARestoreThatDeletesServesNoKeyWithoutItsOwnersWord`, which tries the key itself, and another device's directory too | It was expected to fail. |
| `TestPlainSettingsOpenEveryBucketOrFail`, `TestCommandsAtOnceAllTakeEffect` | They want the error of a removal on a stopped node. | That is no longer reported as done. |
| `TestSettingsFromBeforeTheUpgradeWaitForTheirOwnersWord` | Replaced by `TestTextsFromBeforeTheUpgradeWaitForTheirOwnersWord`, whose node has the notes of 0.6 | The old one's node had never been upgraded, so its text was [an edit](../docs/limits.md#edit-or-restore) but for its date. |
| `TestAnotherDevicesRestoreThatBeganWithAFullQuotaKeepsItsBackup` | Replaced by `TestAnotherDevicesBackupIsNotRestoredWithoutAPin` | Such a restore is refused. |
| `TestAFolderThatIsStillBeingListedStopsWhenTold` | It holds up the new route for subfolders. | |
| `TestAnUploadThatEndsAfterASyncIsNewerThanTheMirror` | Deleted, with six tests that passed. All are back. | Its proof did not hold. |
| `TestBucketsOutlastTwoLossesOfHalfTheHomes`, `TestUpgradeOfAPartitionThatIsStuck` | A device that starts while its catalog is lost gets its owner's word. | Nobody else can vouch for its keys. |
| The scene that lends keys, in `check` | It takes an unrecorded removal as made, and still wants the key refused from then on. | That now exits with 1. |
