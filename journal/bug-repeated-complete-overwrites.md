Packages: object. Release: 0.6. Status: current.

# A repeated Complete put its object back over a later PUT or DELETE

**Found** by two model testers, of the clients and of the record of requests. A client's connection dropped during CompleteMultipartUpload, or its gateway was killed.
The object was stored and read, and then overwritten or deleted. The client repeated the Complete, got 200, and the key held the old upload again.
It took a bucket that never had versioning. Of 297 Completes that were cut at random, 25 were left in that state.

**Cause.** All Completes of an upload share one named write, but a write with no condition did not use the name. Only the upload's tombstone stopped a repeat, and that comes a step after the object.
It was the other side of [half-completed](bug-half-completed.md), whose test demanded the second write.

**Fix.** A Complete always stores its object by compare-and-swap under that name, and the seats [search for it](bug-overtaken-write.md) first. The first Complete searches too, as its own repeat may overtake it.
The ending notes the object's stamp, so the search covers only writes that came after it. A Complete that was cut off before it sent its record still stores its object.

**Cost.** A Complete takes one more round. The ending has a new sealed field, which 0.5 ignores.
If the key was overwritten and the seats cannot search, a repeat gets 503 until the upload is aborted. That takes a guest and seats of 0.5, or a history that was forgotten in between.
A first Complete through a gateway of 0.5 leaves no name, and is [found by its contents](bug-old-half-complete-overwrites.md).

**Tests.** `TestARepeatedCompleteReplacesNoLaterWrite`, `TestASlowCompleteReplacesNothingThatFollowedItsRepeat` and `TestACompleteThatIsCutOffAndRepeatedStoresItsObjectOnce`.
