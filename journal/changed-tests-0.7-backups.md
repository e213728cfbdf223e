Packages: backup. Release: 0.7. Status: current.

# Tests of backups and settings that were changed for 0.7

| Test | Now | Why |
|---|---|---|
| `TestAResumedRestoreReplacesNoEdit`, and the three like it for a crash, a moved folder and an old encoding | One test with three cases, and one for edits during a run | They moved the lease's date, which is gone. The rerun now restores the rest, where it refused. The edit must still stay and be named, twice over. |
| `TestARestoreGoesOnInAReadOnlyFolder`, `TestAResumedRestoreFindsNoPipeInItsWay` | `TestBatchesKeepLinksModesAndDates` | They looked at what restic found in the visible folder. The new one compares every mode, date and link after an interruption. |
| `TestNoBackupIsRemovedWhileARestoreMayGoOn`, and that for another device | `TestNoBackupIsRemovedUntilItsRestoreHasEnded` | They expected no prune at all. Now one runs, and must spare the backup, even ten years on. |
| `TestFoldersThatNeverRestAreCompleteUnlessAFileKeepsEscaping`, `TestAFileThatIsSavedUnderANewNameInEveryPassIsInTheBackup` | `TestAFileThatIsAwayInEveryPassIsInTheBackup` | They took "not complete" for an answer. Now the backup must be complete, and restore the file. |
| Two tests of `refuseAnotherBackup` in `console` | Two in `backup` | The rule has moved into the node. |
| `TestALockIsExplainedWithoutResticsAdvice` | Its second restic has another directory. | A lock that this node has stored is now its own to remove. |
| `TestALockIsNoDamageToARestic016` | Deleted | 0.16 is refused. |
| `TestAnEditOfTheSettingsCountsAndARestoreDoesNot`, `TestSettingsThatAreRestoredWithTodaysDateDoNotCount` | `TestEarlierSettingsThatOpenMoreWaitForTheirOwnersWord`, `TestAnEditOfTheSettingsCountsWhateverItsDate` | They restored `name`, which opens nothing and now counts. Stricter for dates, and weaker for such settings, by decision. |
| `TestARestoreThatDeletesLeavesAStoppedNodeItsKeys` | `TestADeviceThatGoesBackInTimeGetsItsKeysAndSettingsBack` | With no cooperative, nothing could have had the key. |
