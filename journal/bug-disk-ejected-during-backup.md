Packages: backup. Release: 0.6. Status: current.

# A backup with nothing of a chosen disk was called complete

**Found by** a model tester of backup and restore.

**How it showed.** A chosen USB disk was ejected while restic still read an earlier folder. `backup now` exited with 0, and `restore latest` brought 0 of 5 photos. That backup counted for pruning.

**Cause.** The node looked at the folders only before restic ran. restic takes whatever has vanished for no error.

**Fix.** The node surveys every chosen file first, and compares the finished snapshot's listing with that. If any is missing, it surveys again. A missing file is excused only if no unstored file has its size and date, and its chosen folder and disk are still there.
So a disk that is plugged back in, and a folder that moves to a part which restic has passed, are caught too. Mounted disks are remembered, as one that is unplugged between backups leaves only an empty folder.

**Not taken.** Looking at the disk again afterwards misses one that has come back. Demanding every surveyed file would keep each backup of a home in use from being complete.

**Tests.** `TestABackupThatLacksADiskIsNotComplete` and `TestABackupIsCompleteOnlyIfWhatItLacksWasDeleted`. `TestACompleteBackupRestoresWhatWasChosen` draws homes with links, caches and a disk, and compares each complete backup's restore with a model.

**Cost.** One more walk of the folders and one `restic ls` for each backup, and memory for each file meanwhile. A disk that was once mounted in a chosen folder keeps backups incomplete until the member decides about it.
