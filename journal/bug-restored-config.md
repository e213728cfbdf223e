Packages: config. Release: 0.6. Status: current.

# A restored home folder brought old decisions back

**Fixed. Found by** a model tester of home restores. A model tester of backup and restore saw the same of `backup.json`.

**How it showed.** After a restore the node had the backup's `name` and `s3_tls`. A folder that had been added since was no longer backed up, and an S3 key that had been removed by hand worked again.

**Cause.** These files keep their names, as people or release 0.5 read them. So a restore replaces them.

**Fix.** The backups' state is now in `kept/`. `backup.json` counts only if it is this device's, and its count of changes is not lower.

For the two files that people edit, the first fix took other text with an earlier date for a restore. One that gives files today's date passed for an edit.

Now `kept/` has a hash of every text that the node has seen. One that returns, and would open more than is open now, is set aside until `keyroute accept`. `config/wider.go` says what opens more. So is a `config.json` that is known from another node's folder, which the same restore brings. A text that returns and opens nothing counts, as a person may have changed a setting back. A laptop that starts from a copy ends its consent to follow releases.

A removed S3 key no longer depends on dates. `kept/` has a fingerprint of every key that has counted, and one that has gone is dropped from any later list. The rest of that edit counts. A removal counts even in a file of an older edition, as an editor may save. That is not so for an edition of 0.5, whose first keys are unknown: a model tester of the fixes showed that guessing them lets a restore remove a key.

Releases up to 0.6 noted no texts, so a text from before the upgrade passed for an edit. On such a node every text that opens more now waits, and the upgrade gives the keys a new edition. `TestTextsFromBeforeTheUpgradeWaitForTheirOwnersWord` shows both.
That costs its owner one command for each such edit. To ask that of every node would end the files' use as files that people and their tools edit.

**Not taken.** An edition in `config.json`, as `s3-keys.json` has. Release 0.5 refuses an unknown setting, and must still start if an upgrade is taken back. Nor were the files replaced by commands: people and their tools edit them.

**Tests.** `TestARestoredHomeFolderChangesNothingThatIsBackedUp`, `TestSettingsThatReturnWaitForTheirOwnersWord`, and `restored_test.go` in `internal/config`.

**Cost.** Whoever changes a setting back by hand, to the very same bytes and to the wider side, must say so. A restore now takes back a harmless setting such as `name`, or a key that was added by hand, even with an old date. The node must have seen a text to know it: by running, or by a command. A key that was removed by mistake needs a new secret.
