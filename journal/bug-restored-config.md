# A restored home folder brought old decisions back

**Found by** a model tester of home restores. A model tester of backup and restore saw the same of `backup.json`.

**How it showed.** After a restore the node had the backup's `name` and `s3_tls`. A folder that had been added since was no longer backed up, and an S3 key that had been removed by hand worked again.

**Cause.** These files keep their names, as people or release 0.5 read them. So a restore replaces them.

**Fix.** The backups' state is now in `kept/`. `backup.json` counts only if it is this device's, and its count of changes is not lower.
For the two files that people edit, `kept/` has the last accepted text and its date. Other text with an earlier date has come from a restore, and is undone.

A restore that gives files today's date still passes for an edit: it leaves the same bytes and dates as a person who changes a setting back.

A removed S3 key no longer depends on dates. `kept/` has a fingerprint of every key that has counted, and one that has gone is dropped from any later list. The rest of that edit counts. A removal counts even in a file of an older edition, as an editor may save. That is not so for an edition of 0.5, whose first keys are unknown: a model tester of the fixes showed that guessing them lets a restore remove a key.

**Not taken.** An edition in `config.json`, as `s3-keys.json` has. Release 0.5 refuses an unknown setting, and must still start if an upgrade is taken back.

**Tests.** `TestARestoredHomeFolderChangesNothingThatIsBackedUp`, `TestAnEditOfTheSettingsCountsAndARestoreDoesNot`, `TestAKeyThatWasRemovedByHandIsNotRestored`, `TestARemovedKeyNeverReturnsAndTheRestOfAnEditCounts` and `TestARemovalCountsThoughACommandHasSavedTheFileMeanwhile`. `TestSettingsThatAreRestoredWithTodaysDateDoNotCount` is the expected failure.

**Cost.** Moving an old `config.json` into place no longer takes effect until it is saved anew. A key that was removed by mistake needs a new secret.
