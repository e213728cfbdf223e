Packages: block. Release: 0.4. Status: current.

# A second fsync was trusted after the first had failed

**Found by** a model reviewer of the block store, by reading. It was never shown on a real disk.

**How it showed.** In a test whose sync fails once, the store confirmed a block that it had not written again.

**Cause.** After a failed fsync, Linux calls the pages clean and keeps serving them. A file whose writer had been killed then passed its check from memory, and the next fsync wrote nothing and succeeded.

**Fix.** Only a record in the catalogue shows that a file's writer saw its sync succeed. Any other file is written over with its own bytes, and synced, before a receipt, a proof or a listing covers it.
While a catalogue may hold the record of a deleted block, new files are synced before they get their names.

**Not taken.** Deleting the file at the first failure: it may be the last copy, and the process that saw the failure may be killed first. A new file beside the old one needs room, and a full disk must still list its blocks to collect them.

**Cost.** Rebuilding a lost catalogue writes its shard again. A write just after a deletion in its shard takes one more sync.

**Tests.** `TestAFileWhoseSyncFailedIsNotVouchedFor`, `TestAFileThatAnEarlierRunLeftUnrecordedIsWrittenAgain` and `TestTheRecordOfADeletedBlockCoversNoUnsyncedFile`.
