Packages: object. Release: 0.6. Status: current.

# A repeated Complete got 404 although it had stored its object

**Fixed. Found** by a model tester of the core. A gateway was killed after a Complete had stored its object, and before it closed the upload. An Abort gave the upload up. The repeated Complete then got 404, in 21 of 22 cases, while GET returned its bytes.

**Cause.** An upload that is given up leaves a tombstone with no result, and a Complete took that for an abort. Its ending still named that very list of parts.

**Fix.** Such a repeat reads the ending and looks for its write, as one whose parts have been replaced already did. It gets the result if the write is there. If not, it gets 503, as the write may have been replaced or may yet come.

**What failed.** That alone gave 503 to the repeat of a Complete whose condition had failed, for which 404 is true, and `TestAConditionalCompleteThatLosesARaceEndsItsUpload` said so. Its tombstone now has a result that fits no list of parts, which 0.5 answers with 404 too.

**Cost.** A Complete of an aborted upload takes one more read. The repeat of a Complete that an Abort gave up before it stored anything gets 503, where 404 was true.

**Test.** `TestARepeatedCompleteIsNotDeniedAfterAnAbortGaveItUp` fails without the fix.
