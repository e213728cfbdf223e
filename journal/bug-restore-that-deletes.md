# A backup's node silently took the place of a stopped one

**Found by** a model tester of home restores.

**How it showed.** A restore that deletes what its backup lacks removed a stopped node. The backup's node then started, with S3 keys that had been removed since.

**Cause.** A start took a folder that was not the original for one that had moved, and said nothing.

**Fix.** Such a start writes `copied.txt`. Until its owner deletes that, a member's device refuses its S3 keys and phones, `keyroute settings` fails, and a notice says what to check. The deleted node's own files cannot be had back.

A model tester of the fixes ran `rclone sync` from the same device's earlier directory. That keeps the node's folder and replaces only the files in it, so the first fix noticed nothing. Each write now also makes a small folder anew, whose copy gives such a restore away. One from a backup of 0.5 has no such folder, and is still missed.

**Not taken.** Refusing to start. A stopped node makes no backups and tells nobody, and a donated laptop must come back from an old disk by itself.

**Tests.** `TestANodeThatStartsFromACopyRefusesItsKeysUntilItsOwnerAgrees` and `TestARestoreThatDeletesIsNoticedThoughItKeepsTheFolder`.

**Cost.** Three more fsyncs for each write to `kept/`. The same question after a move to another disk. A file system with no birth times, and an image of a whole disk, cannot be told from the original.
