Packages: object. Release: 0.5. Status: current.

# A date that two versions share, and a Complete that is repeated

**Dates.** Release 0.4 moved an object's date on by up to 3 s, so that conditions could tell it from the version before. A sync then missed an edit in those seconds.
The date is now always the upload's start, and the record says what it cannot tell apart: until when an earlier version was served, and the latest date that one had.

The old version is served until the new one's upload ends, which is after the new date. So an object that replaced another never gets 304 for its own date alone. That costs
a download. The same doubt would make `If-Unmodified-Since` fail for ever, so there the own date fails only if an earlier version had that date or a later one.
Keeping only the last version's date would be exact for two versions, and wrong for three with a slow clock among them.

Refusing writes from a clock that is 15 minutes off would narrow `sync-slow-clock`. It was not done. A mirror that is stale is mended by the next `--checksum`, and a backup that was refused is not.
It would also let the laptops' clocks, which nobody checks, stop a member's writes.

**A repeated Complete** answers 200 even after the key has been overwritten, where one test suite wants `NoSuchUpload`. Amazon's reference says that an upload's id "might" be unknown
once it is completed, and that clients should be ready to repeat the request. It does not say what a repeat gets, and nothing was run against Amazon.
A repeat follows a lost answer. With 404 the client would hear that a write failed which others may have read, and would send it again over the later one. The 200 stays. It writes nothing.
