Packages: backup. Release: 0.6. Status: current.

# A folder that was made again without its disk passed for the chosen one

**Found by** a model tester of the fixes.

**How it showed.** `/mnt/usb/Photos` was chosen. With the disk unplugged, a program made that folder again with one file, and the backup was called complete.

**Cause.** Only disks at or below a chosen folder were remembered.

**Fix.** The disk that holds a chosen folder is remembered too.

**Tests.** `TestAFolderThatIsMadeAgainWithoutItsDiskIsNotComplete`.

**Cost.** None.
