Packages: index. Release: 0.4. Status: current.

# Seats of an old partition were not replaced

**Found by** a model reviewer of the index, on a virtual clock and in the lab.

**How it showed.** After some hundreds of generations, while objects were being overwritten, no awake laptop could take a sleeper's seat. So the bucket stopped once most had gone.
The same happened on the day when a former member's records were forfeited.

**Cause.** A candidate that seems over 500 writes behind is left out, and that was estimated from the digests' weights. A release note weighs as much as its generation's number,
so a few overwrites in flight were enough. After a forfeiture, copies left out records that the seats kept until the next generation, so no candidate ever caught up.

**Fix.** In `moves/lag.go`, the estimate allows for the notes' weight, and a host whose last copy took under 2 s does not lag, whatever the digests say. The copies of a change take
spent records too. The weights themselves are unchanged, as they are part of stored digests.

**Tests.** `TestSeatsOfAnOldPartitionMoveWhileObjectsAreReplaced`, at generation 600, and `TestSeatsMoveOnTheDayOfAForfeiture`. At generation 200 the first did not fail on the code before this fix.

**Cost.** A new seat copies forfeited records, and drops them in the next generation.
