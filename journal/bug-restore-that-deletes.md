# A backup's node silently took the place of a stopped one

**Fixed. Found by** a model tester of home restores.

**How it showed.** A restore that deletes what its backup lacks removed a stopped node. The backup's node then started, with S3 keys that had been removed since.

**Cause.** A start took a folder that was not the original for one that had moved, and said nothing.

**The first fix.** Such a start writes `copied.txt`. Until its owner deletes that, a member's device refuses its S3 keys and phones, `keyroute settings` fails, and a notice says what to check.

A model tester of the fixes ran `rclone sync` from the same device's earlier directory. That keeps the node's folder and replaces only the files in it, so the first fix noticed nothing. Each write now also makes a small folder anew, whose copy gives such a restore away.

**Getting the choices back.** From level 4, a member's device stores its keys, settings, phones and choice of backups in the member's catalog, with a number that it notes first. A stored number above its own proves that the directory has gone back, even after a disk image. The node then takes them, keeps what was done in the copy meanwhile, and opens itself again. On the same machine, `copied.txt` goes by itself. The record is sealed with the device's own key, as the settings can name a program to run.

S3 waits up to 10 s for that look. To wait for good would shut a member out of their own rescue when the catalog is lost. So after a disk image, which leaves no trace at home, a removed key works until the catalog answers. A copy that does show refuses until then.

**Not taken.** Refusing to start. A stopped node makes no backups and tells nobody, and a donated laptop must come back from an old disk by itself.

**Tests.** `TestADeviceThatGoesBackInTimeGetsItsKeysAndSettingsBack`, `TestLaterChoicesKeepWhatWasDoneInTheCopy`, `TestANodeThatStartsFromACopyRefusesItsKeysUntilItsOwnerAgrees` and `TestARestoreThatDeletesIsNoticedThoughItKeepsTheFolder`.

**Cost.** Three more fsyncs for each write to `kept/`. One read of the index at each start, and one write for each change. A change that never reached the laptops is lost with the directory, and `key remove` says when that could be. A restore that deletes the node and brings another device's leaves that device: the first one's key is gone, and with it the way to open its record.
