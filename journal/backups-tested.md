Packages: backup. Release: 0.7. Status: current.

# Trying to break restores in batches, pins and stored choices

A model tester who wrote none of it read [the restore](restore-in-batches.md), [the pins](bug-prune-during-a-restore.md), [the second snapshot](bug-backup-misses-swaps.md) and [the stored choices](bug-restore-that-deletes.md), and played what looked weak. The machine was overloaded, so the runs were few and small: three laptops and one device, once each.

## What broke

| Fault | Shown by | Fix | Test |
|---|---|---|---|
| A restore left a file out and reported success, if its name was not UTF-8 and looked like a folder's. In GBK, all names of one length do. | The real restic | Such a folder counts in its own right, and stays in one batch while anything of its name is lacking. | `TestAFileWhoseNameLooksLikeAFoldersIsRestored` |
| If its folder was moved during a run, as when a disk is unplugged, a restore made another, and reported success with only the later batches. | The real restic | It looks for its manifest before each batch, and at the end. | `TestARestoreWhoseFolderGoesAwayIsNotCalledDone` |
| A late file took the place of another whose name only looked like it. | Reading, and a test of the plan | Only exact names give way. If the two are one file, the earlier version stays and the restore names it. | `TestALateFileTakesThePlaceOfNoneThatOnlyLooksLikeIt` |
| A folder that was added in a copy of the node, before the laptops answered, was no longer backed up once they did. Nothing said so. | Real processes | The node notes the choices of each edition. What differs from that note was done in the copy, and stays. | `TestLaterSettingsKeepWhatWasChosenInTheCopy` |
| Likewise, a phone that was revoked there came back, and a key that was narrowed there opened again. | Reading | The same note | `TestLaterChoicesOpenNothingThatWasClosedInTheCopy` |
| The upgrade dropped 0.6's note of unfinished restores, so the next prune could remove their backups. | Reading | That note still stops pruning for its 30 days. | `TestAnUpgradeKeepsTheBackupOfAnUnfinishedRestore` |
| A restore that began with a full quota had no pin. If it stopped, a prune removed its backup once there was room. | The real restic | The device owes the pin, tries it at each step, and stores it before any removal of its own. | `TestARestoreThatBeganWithAFullQuotaKeepsItsBackup` |
| An earlier `config.json` could widen `listen` from one address to all, and raise `spare`. | Reading | Both wait for the owner's word. | `TestEarlierSettingsThatOpenMoreWaitForTheirOwnersWord` |

**Cost.** One more write to `kept/` for each change of choices. A copy from before level 4 has no note, so all its folders are backed up beside the later ones.

## What held

- The real 0.6 made a cooperative, its settings and a backup of 2,519 files. It had names that were not UTF-8 or had line breaks and patterns in them, a folder of 2,500 files, links, and a read-only folder. 0.6 was killed in a restore. The new program took over that device, beside laptops of 0.6, and was killed during a restore too. The same command then gave an equal tree, in a new folder. So it did after a kill while restic filled the hidden folder.
- With one laptop of three off, a restore stored its pin and finished. With two off, it was refused, as plain reads were.
- By reading, no order of a pin and a notice lets both go ahead. No real race was played.

## What stays open

Four kinds of fault stayed open then. Their fixes are in [the stored choices](bug-restore-that-deletes.md), [restored texts](bug-restored-config.md) and [the pins](bug-prune-during-a-restore.md).
By reading, folders above a late file get the date of the backup, and one that only the second snapshot has is closed to other users.

## The changed tests

[They](changed-tests-0.7-backups.md) are as strict as the old ones, but for three things.
A restore with old dates may now take back harmless settings, as that list says. It may also bring a wider text that the node has never seen, which 0.6 caught by its date: that is `restored-text`.
No test was left of 0.6's note of unfinished restores, which is there again. And no test interrupts restic with a pipe in the hidden folder.
