Packages: config. Release: 0.6. Status: current.

# A key that was removed by hand could go on working

**Fixed.** Found by `TestDiagnosis`, which failed once in CI: it cut `s3-keys.json` short, and `doctor` called the file good.

**Cause.** An editor empties a file, or moves it away, before it writes. A node that looked just then took the missing `edition` for a restore, and put its own list in the file's place. The edit was lost without a word.
The failed run left no trace of that, so it is the likely cause there, and not a proved one.

**Fix.** The node leaves an empty file alone, and its own list counts meanwhile. It writes a missing file with a call that fails if the editor has been first.

**Test.** `TestARemovalCountsThoughTheNodeLooksWhileItIsBeingSaved` fails without the fix. No test hits the moment at which an editor makes a missing file.

**Cost.** A file that stays empty is written again only by the next `keyroute key` command. On a file system without hard links, the same goes for a deleted one.
