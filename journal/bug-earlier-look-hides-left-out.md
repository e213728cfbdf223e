Packages: object. Release: 0.6. Status: current.

# An earlier `rescue lacking` hid what a restore left out

**Found** by a model tester of the operator's tools.

**How it showed.** A member compared a bucket while all was well. A later restore left objects out, whose contents then returned. Nothing was lacking, and `let-go` gave them up.

**Cause.** The device had noted that "the bucket" had those records, and took that to mean the bucket's replacement too.

**Fix.** Each note says which bucket it is about, so it does not outlast a second restore either.

**Cost.** The notes of 0.5 count only for the old bucket, so what was ignored after a restore is listed once more.

**Test.** `TestWhatARestoreLeftOutIsLackingThoughTheOldBucketHadIt` and `TestWhatWasCopiedBackIsLackingAgainIfASecondLossTakesTheCopy`.
