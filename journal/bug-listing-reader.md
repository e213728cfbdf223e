Packages: object, index. Release: 0.4. Status: current.

# A read-only guest with a seat removed keys from listings for good

**Found by** a model reviewer of the gateway, in simulation.

**How it showed.** The guest's seat answered `index.entries` with a sealed tombstone for a live version. The owner's gateway folded it into the snapshot, and 140 of 1,650 keys stayed unlisted after the grant had ended.

**Cause.** An entry came from one seat, and its seal was taken as proof of the writer. Readers have the same keys. A snapshot that is made afresh took its entries the same way.

**Fix.** An entry counts only if a majority of the seats give its fingerprint, and is otherwise read as a GET reads it. A listing asks for the fingerprints beside the entries.
When all records are read, each seat's answer carries the fingerprints, or one hash, of the entries that it would have sent, so that takes no further round unless they differ.

**Tests.** `TestAReaderWithASeatCannotEditListings` and `TestAReaderWithASeatCannotEditASnapshotThatIsMadeAfresh`, in `internal/object`.

**Cost.** One more call to most seats, `index.fingerprints`, for a listing with changes that the gateway has not seen. When all records are read, every seat that is asked reads them from its disk, and not only the one that sends them.
A snapshot that was falsified earlier stays so until it is made afresh.

**What failed.** Always asking for the fingerprints afterwards doubled the rounds of a follower, which `TestChangesTakeOneRound` refuses.
