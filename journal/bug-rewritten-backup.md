Packages: index. Release: 0.4. Status: current.

# A backup that had to be rewritten was not seen to be one

**Fixed where the restore leaves a sign.** Found by a model reviewer of the fix of [several-old-disks](bug-several-old-disks.md), by reading, and then shown on real processes. A model tester of the operator's tools found it too, as `old-backup-unseen`.

**How it showed.** Five hosts ran 0.3, and two were backed up. Two others went off, and the three that were left were upgraded and took a write. The two backups were put back over their index files.
With the two that had been off they gave the old version, still did once all five were up, and `status` said that the data was safe.

**Cause.** A file that was rewritten at the start was spared every check, as rewriting makes a new file and counts its commits anew. That covered files of 0.3, which do not record their origin either,
and damaged ones, such as a backup that was taken while the node wrote.

**Fix.** The store looks at the old file before it rewrites it, and judges by that. For files of earlier formats there is one more sign: an empty file `index/used` says that this format has been in the directory.
Such a file is only ever suspected, as 0.3 may have run on it since, so it [counts again](bug-copied-folders.md) once all the seats answer in its epoch.

**Test.** `TestABackupThatMustBeRewrittenIsSeenToBeOne`. The tests' `writeOlder` now leaves out the signs that earlier formats did not keep. On real processes the same steps give 503, and `status` advises a rescue.

**Cost.** A damaged file that has lost the note of its origin is suspected too.

**Not covered.** A backup of 0.3 that replaces the whole directory and is followed by a reboot, or that is put back before the upgrade. It leaves no sign, like an image.
A file that was made later than it was last written is a copy, but so is every folder that is moved for the upgrade, and those would then wait for every seat.

**A start that could not open the file erased the note**, so a backup that was put back onto a full disk lost that sign. A model tester of this fix saw that by reading.
The note now stays until the file is opened or rewritten: `TestAStartThatCannotOpenTheFileLeavesTheNote`. That also lets the next run count as live.
