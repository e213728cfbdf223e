Packages: object. Release: 0.4. Status: replaced by [compare-and-swap](index-compare-and-swap.md).

# A copy onto itself that kept the metadata undid a racing change of it

**Fixed.** **Found** by a model tester of the fixes to writes. One client replaced an object's metadata while another copied it onto itself with the directive COPY. The old metadata won 30 of 60 races.

**Cause.** The second copy repeats its source's metadata too, but outranked other copies by its later reservation.

**Fix.** Its version lies only just above its source's (`Version.Beside`), below that of any other copy. There is room for at least 32 such copies in a row, and the next is refused.
At first it took an ordinary copy's version instead, and could race as before. A refusal was thought to last until the object changes, but each epoch lifts the version and gives it new room.

**Tests.** `TestACopyThatKeepsTheMetadataUndoesNoChangeOfIt`, `TestTheLastOfManyCopiesThatKeepTheMetadataUndoesNoChangeOfIt` and `TestCopiesThatKeepTheMetadataGetRoomAgain`.
On real processes, a race after 127 such copies undid 1 change in 149 without the refusal. With it none of 141 was undone, and 81 of those rounds had used up their room.

**Cost.** A program that repeats such a copy gets 503 after about 100, until the next epoch, which comes at least once in a generation. An object from before a rescue is not lifted for 30 generations, and waits that long.
A PUT or a copy with the directive REPLACE ends the wait at once.

**Not chosen.** To write nothing for a copy that changes nothing would keep the old date, and let an earlier failed write replace an acknowledged copy. It would not cover a copy that adds a checksum.
To refuse every such copy would stop `aws s3 cp --storage-class` onto itself, which 0.3 took. Smaller steps would give more room, but two racing copies would more often get one version, and so one nonce.
