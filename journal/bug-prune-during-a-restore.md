# A prune erased the backup that an unfinished restore needed

**Fixed for a device's own backups. Found** by a model tester of the clients. With hourly backups, a restore was cut short, and the weekly prune removed its backup before it was run again. No other had the folder.

**Cause.** A prune waited only for the restores that were running.

**Fix.** The node notes each restore of its own backups as it begins, and prunes nothing until that has finished, or for 30 days.

**Test.** `TestNoBackupIsRemovedWhileARestoreMayGoOn` fails without the fix.

**Cost.** A restore that is given up keeps old backups, and their quota, for 30 days. The state has one more field.

**What is left.** The 30 days go by the device's clock alone. One that goes back makes them longer: at first it ended them, as a model tester of the fixes showed. One that leaps ahead still does. A device does not know of another's restore, as no device writes in another's repository. `TestNoBackupIsRemovedWhileAnotherDevicesRestoreMayGoOn` is the expected failure.
