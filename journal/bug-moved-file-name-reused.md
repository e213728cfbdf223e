Packages: backup. Release: 0.6. Status: current.

# A backup lacked a moved file whose name was used again

**Found by** a model tester of the clients.

**How it showed.** A ledger was moved during a backup, and a new one begun. The complete backup had the old one nowhere.

**Cause.** A file counted as stored if its path was.

**Fix.** That of [moved-and-changed-file-in-no-backup](bug-moved-and-changed-file-in-no-backup.md).

**Test.** `TestAFileThatIsMovedAndChangedIsInTheBackup`.

**Cost.** None.
