Packages: backup. Release: 0.7. Status: current.

# A full disk at home had sound backups called damaged

**Fixed. Found** by a model that read restic's source. With the node's disk nearly full, `restic check` had no room for its cache. The member was told to undo or delete backups that were sound, or that too few laptops answered.

**Cause.** restic exits with 1 for any fault, and that was read as damage. An answer on which restic had hung up counted as one that the laptops had failed.

**Fix.** A complaint that names restic's cache or temporary files, or a lack of memory or descriptors, makes the failure this device's. restic is stopped at once, where it would retry for 15 minutes, and goes without its cache until the next backup. It does so from the start with under 256 MiB free. A crash or a signal blames nobody. A request whose client has gone is not counted.

**Not taken.** Confirming each finding with `--no-cache`. restic then fetches each folder's list by itself, which takes hours for a large backup.

**Cost.** Without the cache, restic is slow in just that way.

**Tests.** `TestAFaultOfTheNodesOwnDiskIsNotBlamedOnTheBucket`, `TestAResticThatHangsUpIsNoFaultOfTheLaptops`, `TestARestoreKeepsHolesAndNamesAFullDisk`.
