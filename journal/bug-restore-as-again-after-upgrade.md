Packages: object. Release: 0.6. Status: current.

# `restore --as` revived a version in a copy that 0.5 had begun

**Fixed.** Found by a model tester of the operator's tools, on real processes.

**How it showed.** 0.5 copied a bucket with `null` versions, and a client deleted one in the copy. A further run under 0.6 stored it again.

**Cause.** 0.5 gave such a version a new id. 0.6 looked only under the old one, and found neither the copy nor its deletion.

**Fix.** In a copy that 0.5 began, an object without versions is copied only if its key has no record, as 0.5 did. If the key now gives something else, the command names it.

**Test.** `TestAFurtherRunAddsNothingThatRelease05HadCopied`.

**A report that `restore --as` revives a deleted `null` version** gave no more detail, and may have been this bug. `TestAFurtherRunLeavesACopyAsItsClientsHaveLeftIt` looks for another way: random requests to the copy, and then a further run.
Two seeds of 150 brought versions back. Both had emptied the copy, which then begins afresh, as the manual says. The test now keeps an object there.
