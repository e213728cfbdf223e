Packages: files. Release: 0.6. Status: current.

# A folder's zip gave two files one name

**Found** by a model tester of the page's files, with `a\b.txt` beside `a_b.txt`.

**Cause.** Unsafe characters were replaced with no check that the result was free. A file and a folder of one name clashed too.

**Fix.** Every path in a zip is recorded, and a second use gets a number. Unsafe characters are percent-encoded, so the file that really has the resulting name is listed first and keeps it.
Names that differ only in case stay as they are.

**Cost.** Such names are spelt differently than in 0.5.

**Test.** `TestEveryFileHasANameOfItsOwnInAZip`.
