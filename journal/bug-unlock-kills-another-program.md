Packages: backup. Release: 0.7. Status: current.

# After a crash, the node's `restic unlock` could end another program

**Fixed. Found** by a model that read restic's source. For a lock under 30 minutes old, restic tests the number of its process with SIGHUP. After a reboot, any program may have that number.

**Fix.** The node never runs `restic unlock`. Its port notes each lock on the disk before it stores it, and the node deletes those itself. It deletes others once they are 30 minutes old, as restic would.

**Not taken.** `unlock --remove-all`, which would take the lock of a restic that the member is running.

**Cost.** Two fsyncs for each lock. The lock of a member's own crashed restic now always stays for its 30 minutes, as does one of 0.6.

**Test.** `TestTheLockOfACrashGoesWithNoSignalToAnyProgram`.
