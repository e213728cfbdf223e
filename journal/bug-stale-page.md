Packages: index. Release: 0.4. Status: current.

# A seat answered from an older page

**Found by** a model reviewer of the journal, which admitted it. A model tester of the commands suspected the same of a backup that is copied over a running host.

**How it showed.** In a test, a pointer was turned to the copy of a page that the last commit had left behind, and the seat gave the older record. With a backup copied over a running host, reads spun and that seat stopped answering.

**Cause.** Entries had checksums, and an old entry's is as good as a new one's. Nothing tied a page to the pointer that led to it, or the file to the store that had it open.

**Fix.** In format 3 each page gets a random stamp when it is written, and every pointer holds that stamp. A wrong pointer, a lost write and a misdirected one all lead to another stamp. Pages have checksums too.
Mending takes whole entries from a rotten page, but none from a page with the wrong stamp.

Every transaction first compares the file's header with the one in memory, and a writer checks that the file still has its name. A running store mends from what it remembers: states, digests and notes.
Partitions whose records differ from those digests are marked blank.

One more hole was found by reading. A partition that lost its digest along with all its records passed for an empty one at the next start. It is now blank.

**Not taken.** A checksum of the child in each pointer cannot tell a rotten page from a wrong one, so one bit would cost all that lies below it.

**Tests.** `TestAnOlderPageGivesNoOlderRecord`, whose rotten pointer failed before, `TestABackupPutOverARunningStoreGivesNoOlderAnswer` and `TestAPartitionThatLostItsRecordsAndTheirDigestIsNotTakenForEmpty`.

**Cost.** [A new format](bug-index-page-fault.md), and one small read for each transaction.
