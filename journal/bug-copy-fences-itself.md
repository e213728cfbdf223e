Packages: object. Release: 0.4. Status: replaced by [compare-and-swap](index-compare-and-swap.md).

# One lost packet made a change of metadata fail for as long as a seat slept

**Found** by a model tester of the gateway's fixes: with one of three homes asleep and 2% of packets lost, 7 of 200 copies got 503, and so did their retries.
It came with the first form of the fence for [failed-write-after-copy](bug-failed-write-after-copy.md).

**Cause.** A seat runs a reservation again if its reply is lost. It then named the copy's own reservation as the one before, which the copy took for a rival's. A refused copy left one more for its retry.

**Fix.** A copy's reservation says that no record will have its version, and seats name only versions that a record may have. One that lies below the copy's own is no rival either.

**Test.** `TestAChangeOfMetadataNeedsNoSleeperAfterARepeatedCallOrAFailedChange`.

**Cost.** None.
