Packages: object. Release: 0.6. Status: current.

# `rescue restore --as` left objects out if the new name had been used before

**Found** by a model tester of backups and restores.

**How it showed.** A member cleared a half-filled bucket away, and began again. The command copied 156 objects of 200, and exited with 0.

**Cause.** Any stamp, even a tombstone's, passed for "copied already". What was passed over was counted nowhere.

**Fix.** `--as` and `lacking` share one comparison of contents, metadata and versions. An empty bucket begins the copy afresh, and only later deletions count as the member's word.
A further run replaces its own copies by newer found ones. A closing pass names all that is not as it was found, and the command then exits with 1.

**Cost.** The plan and the closing pass each read every key of the new bucket. The file of found records has one more field, which 0.5 ignores. A bucket that has only delete markers now counts as in use.

**Test.** `TestACopyThatWasClearedAwayIsMadeAgainInFull` and `TestACopyNamesWhatTheMemberHasReplacedInIt`.
