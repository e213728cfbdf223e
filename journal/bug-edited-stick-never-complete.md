Packages: backup. Release: 0.6. Status: current.

# A stick whose files were edited was taken for another disk

**Fixed. Found** by a model tester of the fixes. Each later backup was called not complete, until the folder was added again.

**Cause.** [The check for swapped disks](bug-backup-misses-swaps.md) knew a disk with no date of birth by its files' sizes and dates. Edited files look just like a camera's second card, which has other files under the same names.

**Fix.** Such a disk is known by its serial number, and a network share by its address. On Linux, a mount that has never been undone is the same disk too. Files decide only where the system says neither. A serial number of zeros counts as none.

**Not taken.** The ID from `statfs`, which for FAT is the number of the device, and so the same for the next stick. The ioctl for FAT, which FUSE lacks. `findmnt` asks udev, or the disk itself.

**Cost.** One run of `findmnt` or `diskutil` for each such disk and survey. Two disks that were written from one image pass for one. A card that is formatted counts as another. The code for macOS and Windows has never run.

**Tests.** `TestAStickIsKnownByItsSerialNumber`, on exFAT, and `TestAStickWhoseFilesAreAllEditedIsStillTheSame`.
