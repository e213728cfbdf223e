Packages: index, object. Release: 0.6. Status: current.

# What a review of 0.5 suspected, and two nodes that may have died

A model reviewer of the design listed suspicions that it had only read, and mismatches with outside systems. Model testers twice lost a node with no trace. A model fixer tried those that no entry had settled, on real processes on two busy cores.

## Suspicions

| Suspicion | Trial | Result |
|---|---|---|
| An undo's plain write replaces a head, if versioning is switched on meanwhile | | [Fixed](bug-undo-overwrites-later-writes.md) |
| A record of programs that cannot be read has the installed program run on newer data | Four homes went from 0.5 to level 3, and stored versions and locks. The real 0.5 then ran on the device, on one laptop, and on all. | No loss or wrong answer. All 75 reads and the list of versions were right at the end. The read error itself was not made, and it is still taken for no record. |
| After seats go back in time, an honest upload's generation is from the future, and it is collected | Three indexes went back by 100 s, with generations of 4 s, under four uploads. Twice by copied folders, and once by disk images. | Not reached. The bucket answered 503 to the end of each run, no upload was acknowledged, and the count of blocks never fell. By reading, seats also refuse a record of a later generation than theirs. |
| Each versioned write starts a goroutine outside admission | 64 clients made 4,530 versions in a minute, with two of three laptops paused for 20 s. | No pile-up: 100 goroutines before, 579 at most, and 118 afterwards. |
| A lifecycle pass holds all of one key's versions in memory | **Not tried.** | It still does, by reading. That should matter only at millions of versions of one key. |

## Outside systems

| Mismatch | Result |
|---|---|
| systemd and launchd start a stopped node again | [Fixed](bug-service-restarts-stopped-node.md), and again [for a full disk](bug-stop-on-full-disk.md). No real manager ran. |
| logind deletes the restart notes | [Fixed in part](bug-logout-erases-note.md) |
| Only Linux can tell that a client has gone | [Built for all three](bug-cut-off-client.md), and run only on Linux |
| Windows kills restic, which leaves its lock | On Linux, restic was killed during a backup. Its lock stayed, and the next backup removed it and was complete. **Not tried on Windows.** |
| On Windows the node's readers block a rename | **Not tried.** By reading, a mended index and the kept files wait two seconds for that. |
| On Windows the renames of a mended index and of a new `kept/` folder are not flushed | **Not tried,** and still so by reading. A power cut just then should bring the damaged file or the plain files back, and the next start does the step again. |
| `flock` locks a file, and not its name | [Fixed](bug-replaced-lock-admits-second-node.md) |

## The two nodes

**A device that woke during an undo answered with EOF, and once failed every later command.** In 26 more rounds, with pauses of 4 or 11 s and 150 keys written meanwhile, every undo was answered, no write was lost and no process ended.
The broken answer has a harmless explanation: all 20 connections that were accepted just before a pause of 12 s were dropped on waking, as their 10 s for a header had passed. The node ran on. The later failures stay unexplained.

**A laptop ended with nothing in its log, among revocations and pauses.** In 31 more revocations under load, each with one or two nodes paused for up to 13 s, no process ended.
SIGTERM, SIGHUP and SIGKILL each end a laptop without a line in its log, while an error is printed. So a signal from outside fits what was seen. That is not proved.
