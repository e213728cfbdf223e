Packages: index. Release: 0.4. Status: current.

# A dead disk crashed its host, and a hung one froze it

**Found by** a model reviewer of the code's assumptions about other software.

**How it showed.** With the index's pages out of memory, an XFS that was shut down ended the node with SIGBUS, and a paused FUSE disk stopped the whole process. `status` called the laptop asleep.

**Cause.** bbolt maps its file. It reads its headers while it holds its locks, so a fault there cannot be recovered from. And a thread that waits for a page is in no system call, so Go's next collection waits for it, with everything else stopped.

**Fix.** The file is no longer mapped. Package `pages` already parsed bbolt's layout, in order not to trust it; it now also writes it, and reads with `pread`. Every way into the file is a system call that returns an error, and no lock is held across one.

| Option | Why not |
|---|---|
| Recover around bbolt's `Begin` | Its locks stay held, and the freeze remains. |
| Read each page just before bbolt touches it | It narrows the freeze. FUSE drops pages when it likes. |
| `mlock` the pages in use | The usual limit is 64 KiB to 8 MiB, and one commit can need more. |
| Pebble | It has checksums and no mapping. But it brings back the memtable, compaction and replay that [bbolt was chosen to avoid](index-store.md) in a host of 60 MB, and compaction needs free disk. |
| SQLite in pure Go | It reads by system calls, but has no checksums for pages, so it would not stop [an older page](bug-stale-page.md). Rot would also need a second reader that trusts nothing. |

Neither library can use a file of 0.3 where it lies, which [a full disk needs](bug-upgrade-full-disk.md).
These were reasoned, not built.

**Tests.** `TestTheFileIsNeverMapped`, and the case `emptied` of `TestABackupPutOverARunningStoreGivesNoOlderAnswer`, which ended the old code with a fault. `TestACallThatHangsHoldsNobodyElseUp` covers the locks.
`TestTablesMatchAModelThroughFailuresKillsAndPowerCuts` plays random histories on a disk that drops unsynced sectors; 600 seeds passed. In the first script, both faults leave the node running and its disk named.

**Cost.** The project keeps a B+tree of its own. The first start rewrites the index, and earlier releases then refuse the file.
For a million records (664 MB, in memory, on busy cores) that took 22 s and 84 MB, after two attempts that were killed midway and lost nothing. A spinning disk will take far longer. The next start took 2 s and 11 MB, as a 32-bit program.
A 32-bit program no longer has a limit of 820 MiB. The store's tests and the demo pass under Wine; macOS was only compiled for.
