Packages: index. Release: 0.4. Status: current.

# A node that had mended its index file kept no restart note

**Fixed.** Found by a model reviewer of the index, by reading. No release had notes.

**How it showed.** In a test of the store. After a running node had mended its file, or had opened it only at a later attempt, the next run could not show that the file was current.
Among three seats with one away, a crash then stopped the buckets as [a power cut does](bug-one-home-stops-all.md). A backup that was put back with no reboot lacked its surest sign.

**Cause.** A mended file counted its commits from zero, so an older copy could have passed for a later one, and the note was withdrawn. A late opening never began one.

**Fix.** A file that a running node mends counts on from the old one, and the note stays. A late opening begins a note, with no earlier runs.

**Tests.** `TestARunThatMendsItsFileKeepsItsNote` and `TestARunThatOpensItsFileLateKeepsANote`.

**Cost.** None.
