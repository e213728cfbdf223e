Packages: config. Release: 0.6. Status: current.

# A backup's node silently took the place of a stopped one

**Fixed. Found by** a model tester of home restores.

**How it showed.** A restore that deletes what its backup lacks removed a stopped node. The backup's node then started, with S3 keys that had been removed since.

**Cause.** A start took a folder that was not the original for one that had moved, and said nothing.

**The first fix.** Such a start writes `copied.txt`. Until its owner deletes that, a member's device refuses its S3 keys and phones, `keyroute settings` fails, and a notice says what to check.

A model tester of the fixes ran `rclone sync` from the same device's earlier directory. That keeps the node's folder and replaces only the files in it, so the first fix noticed nothing. Each write now also makes a small folder anew, whose copy gives such a restore away.

**Getting the choices back.** From level 4, a member's device stores its keys, settings, phones and choice of backups in the member's catalog, with a number that it notes first. A stored number above its own proves that the directory has gone back, even after a disk image. The node then takes them, keeps what was done in the copy meanwhile, and opens itself again. The record is sealed with the device's own key, as the settings can name a program to run.

**Nothing counts until somebody vouches for it.** At first S3 waited only 10 s for that look, and a copy on the same machine accepted itself once it had taken the stored choices. Both let removed keys return:
a disk image leaves no trace at home, and the lost directory may have had a removal that the laptops never heard. The second also let another device's directory take over unannounced.

| At a start | Keys and phones |
|---|---|
| The catalog has not answered, at any level | Wait. `keyroute accept keys` is the way on when it is lost. Set-up counts as that word until the first answer, as a rescue often begins on a new device. |
| It has what the directory has | Count |
| It has later choices, or the directory is a copy, or a restore has made the catalog anew meanwhile | Wait for the owner's word, in `copied.txt` |

A removal that the laptops have not recorded now ends with an error.

**What still counted,** as `old-choices-count`:

| Fault | Fix | Test |
|---|---|---|
| Set-up's word was a file's date, good for ten minutes. An image brought it back, and with it a removed key. | The word lies in the system's memory, and ends when the laptops first answer. Only Linux has such a place. Dropping it altogether would have added a step to every rescue on a new device. | `TestAnImageFromJustAfterSetUpBringsNoRemovedKeyBack` |
| Such an image also passed for a new device in a restored catalog. | The roster has the departures that the device has signed, and the image lacks its note of them. | None: it was found by reading. |
| A known copy ran with its old settings and backup folders. | It runs with the narrowest settings, and opens itself again once it is accepted. Backups wait for the same word as keys. | `TestACopyActsOnNoOldSettingOrBackupFolderWithoutItsOwnersWord` |

**Not taken.** Refusing to start. A stopped node makes no backups and tells nobody, and a donated laptop must come back from an old disk by itself.

**Tests.** `TestADeviceThatGoesBackInTimeGetsItsKeysAndSettingsBack`, `TestARestoreThatDeletesServesNoKeyWithoutItsOwnersWord`, `TestNoKeyCountsUntilTheLaptopsOrItsOwnerVouchForIt`, `TestLaterChoicesKeepWhatWasDoneInTheCopy`, `TestANodeThatStartsFromACopyRefusesItsKeysUntilItsOwnerAgrees` and `TestARestoreThatDeletesIsNoticedThoughItKeepsTheFolder`.

**Cost.** Three more fsyncs for each write to `kept/`. One read of the index at each start, and one write for each change. After a start, all of a device's buckets answer 503 until its catalog has answered once.
A change that never reached the laptops is lost with the directory. After a disk image nothing shows that, which is [a limit](../docs/limits.md#unrecorded-removal).
