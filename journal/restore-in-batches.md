Packages: backup. Release: 0.7. Status: current.

# A restore goes by contents, and hands files over in batches

**The problem.** restic wrote straight into the folder that the member saw, and a rerun told the member's edits from restic's half-written files by dates. Each fix of that left a remainder: [edits were replaced](bug-resumed-restore-overwrites-edit.md), and [a moved folder was refused](bug-moved-restore-refuses.md). Four more faults had the same root, which is that one run of `restic restore --verify` was all or nothing:

- One lost pack gave a trace of restic's code, and no files. restic stops at the first blob that its index lacks.
- One symbolic link kept a restore onto exFAT from ever ending, and the message blamed the bucket. restic verifies nothing after any error.
- A full disk was blamed on the bucket too.
- Holes were filled, so a folder did not fit on a disk like its own.

| Option | |
|---|---|
| Keep everything hidden until the end | The simplest, but a restore of days would show nothing. |
| Read restic's format ourselves | Full control, but we would own its formats and three systems' metadata. |
| `restic dump` as a stream | One request after another, and no way to go on. |
| Batches, with a list of the finished ones | The first plan. A list can be wrong about a folder that was half copied, and must change in one step with the renames. |
| **Batches, and a rerun compares contents** | Chosen. No state says what is done, so none can be wrong. |

**How it works.** `restic restore --dry-run -vv` hashes each file that is there, and gives a verdict on each by itself, even beside errors and lost folders. That one call lists the backup, finds what an earlier run has left, and verifies each batch. restic writes a batch of about 1 GiB into a hidden folder. What verifies is synced, and moved out by a rename that replaces nothing. `restic repair snapshots --dry-run` names the files at which restic would stop. What has failed is tried again while that helps, which also turns hard links into copies on exFAT. The manifest only names the backup, by its tree and time, and its pin.

A folder stays in one batch if it holds two names of one file, or over 2,000 entries, as restic tries each pattern on each name.

**Wrong guesses.** I expected the comparison to catch `Note` and `note` on exFAT. Through FUSE, the kernel caches the two names apart, and both passed. Such names now never share a batch on a disk that folds case. Leaving out every file that restic complains of would have restored nothing on a disk that refuses owners or attributes, so only contents decide, and the rest is counted.

**Cost.** Two runs of restic for each batch, and two more at the start. With three real laptops on three busy cores, 3,000 files of 100 kB took 8.9 to 9.8 s in three runs, and 6.8 to 7.6 s in 0.6. The names of the restored part are in memory. A rerun reads what is there, as before. An edited file is fetched again, and keeps the folder unfinished until it is moved away. Names that are not UTF-8 can look alike in restic's output, and if one of those fails, all are named as missing.

**Tests.** All of `restore_linux_test.go` in `internal/backup`.
