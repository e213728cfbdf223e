Packages: object. Release: 0.6. Status: current.

# A repeated Complete got 400 although its object was stored

**Found** by a model tester of the core. A part was sent again with other bytes just as a Complete began, whose client then hung up. The object could be read, but each repeat got `InvalidPart`.

**Cause.** The part had passed its check before the upload had an ending, and was stored after the Complete had read the parts. The repeat compared its list with the parts before it looked for an ending.

**Fix.** A list that does not fit is refused only if it is not the one of the upload's ending. Otherwise the repeat looks for the object that the first made, and answers with that.
If it is not there, the answer is 503 until the upload is aborted, as the parts can no longer make it.

**Cost.** A refused Complete takes one more round.

**Test.** `TestARepeatedCompleteIsNotRefusedForAPartThatWasReplacedMeanwhile`.
