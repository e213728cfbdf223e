Packages: backup. Release: 0.6. Status: current.

# A salvaged backup restored a file with a piece cut out

**Found by** a model tester of the clients. A pack was lost, and after 30 days the node kept what was left of the backup. A restore exited with 0, and gave 45 of a film's 63 MB under its name.

**Cause.** `restic repair snapshots` drops a file's missing chunks and joins the rest. The result is whole to restic, so it passed every check.

**Fix.** What restic makes is now a draft, which is not listed. The files that restic names are taken out of it, a listing confirms that, and only then does it replace the damaged backup. A salvage that is interrupted drops its draft and begins again.

A model tester of this fix found that it never ended if a whole file had a name like a damaged one's, in bytes that are not UTF-8. It also dropped a whole file whose name had a tab where a damaged one's had a newline.
The listing now counts the files of each name, and the pattern matches only a newline.

**Test.** `TestASalvagedBackupHasNoFileWithAPieceCutOut`.

**Cost.** The surviving parts of such a file are dropped too. Salvage runs restic about ten times for each damaged backup.
