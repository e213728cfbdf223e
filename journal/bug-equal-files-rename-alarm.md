Packages: object. Release: 0.6. Status: current.

# Renaming hundreds of equal files was reported as a large deletion

**Found by** a model developer, as what [an earlier fix](bug-rename-hides-alarm.md) had left.

**Cause.** The search for a file's later name kept the first 200 versions with its ETag. The copies of the other files were not among them.

**Fix.** It groups versions by their blocks. Empty files, and copies of one file, still share a group. Past 200, that now takes any version which continues one that has no later name yet.

**Test.** `TestRenamingHundredsOfEqualFilesRaisesNoAlarm`.

**Cost.** A group can grow by one version for each renaming of a sampled file.
