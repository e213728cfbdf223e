Packages: page. Release: 0.6. Status: current.

# "Bring back" in the Versions dialog put another version in place

**Found by** a model tester of the clients, in a bucket whose versioning was suspended. The page said "Done".

**Cause.** It went back to the time of the row above, as that of the write which replaced the chosen one. But the history also has rows for the records of old S3 versions, such as their deletion, and those replace nothing.

**Fix.** The history marks those rows, and the dialog passes over them.

**Test.** `TestVersionsBringsBackTheChosenOneAndBackClosesAFile`.

**Cost.** None.
