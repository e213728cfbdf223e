Packages: object. Release: 0.4. Status: current.

# An old `--all` code replaced the present one

**Found** by a model reviewer of members and keys, by reading. A guest who also had a grant by name accepted an old code. Once that grant ended she was shut out, though she had accepted the present code.

**Cause.** Accepting checked that the bucket opens, which the grant by name saw to, and then kept whatever code it was given.

**Fix.** A code replaces the one that is kept only if it opens the policy's keys itself.

**Test.** `TestAnOldCodeDoesNotReplaceThePresentOne`.

**Cost.** None.
