Packages: object. Release: 0.6. Status: current.

# An undo said that a `null` version was back, and it was not

**Found** by a model tester of versions and undo.

**How it showed.** A bucket was emptied, deleted and made again, and a key was written anew. Each undo said that it had brought that key's old `null` version back, and exited with 0. The version was under no id.

**Cause.** All that is stored without versioning has the zero ID. The write gave up without an error if that was in use, and the closing check assumed that the version had got another.

**Fix.** Such a version takes the next free ID above zero, and a later run looks for it there. The closing check assumes nothing.

**Cost.** An undo to before versioning began can leave one more version, which shares its blocks.

**Test.** `TestAnUndoBringsBackANullVersionWhoseIDIsInUse`.
