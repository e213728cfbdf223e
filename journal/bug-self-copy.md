Packages: object. Release: 0.4. Status: replaced by [compare-and-swap](index-compare-and-swap.md).

# Changing an object's metadata undid a racing PUT or DELETE

**Found** by a model reviewer of the gateway. rclone and s3fs copy an object onto itself to set a time or a mode. Of 100 PUTs that raced such a copy, 30 to 81 were acknowledged and lost.

**Cause.** The copy read its source, and then reserved a version above everything, including writes that had come in between or were still on their way.

**Fix.** The copy's version lies just above that of the write which stored the content (`Version.Amended`): the same counter, and a slightly higher tie. Every write that outranks the source outranks the copy.
The copy still reserves, and the reservation's epoch and counter set the distance. So a change of metadata that failed stays below a later one. 32 random bits keep two racing copies apart.
The record names that first version as its `Origin`, so distances do not add up. It keeps its source's generation.

**Test.** `TestAChangeOfMetadataUndoesNoWrite`, with the rival reserving before and after the copy; `TestAFailedChangeOfMetadataDoesNotReplaceALaterOne` and
`TestAmendmentsRiseWithTheirReservationsAndStayBelowTheNextWrite` guard the order among copies.

**Cost.** One more round. A key takes 65,535 such copies in an epoch. Their promises stay in the seats' memory until it ends, so 32,768 keys end it early.
A rival with the very same counter loses if its random tie falls into the distance, a chance of 2^-32 for each copy in the source's epoch, and 2^-16 for each epoch since.

**Not done.** Such a version does not outrank a write that has failed. That took another fix: see [failed-write-after-copy](bug-failed-write-after-copy.md).
Two other designs were thought through and dropped. To reserve and then read again loses a write that reserved earlier and commits later.
To have seats refuse such a write does not stop them from passing it to each other, after which a reader sees it and the copy takes it back.
