Packages: object. Release: 0.5. Status: current.

# Copies that move no bytes

**The problem.** `aws s3 mv` of 300 MB took 146 s, and a copy to another bucket 131 s, as the gateway fetched every byte and sent it again.

## Between buckets

A block belongs to one partition, which alone is asked whether it is garbage. `lab/copymodel`, last in 0c706d3d, searches every order of one copy with deletes, undo, forgetting, collection, stuck partitions, restores and letting go.
It has no keys or eras, and takes an S3 version for a live record.

| Design | States | Found |
|---|---|---|
| The copy just names the blocks | 1,524 | A loss |
| A record in the source's bucket makes collectors ask the other partition too | 1,472 | No loss, but a stuck partition holds up the other's garbage |
| The same, with a restore that lacks that record | 7,479 | A loss, in a bucket that was never stuck |
| The same, with the source's bucket deleted | 1,892 | A loss |
| **Holders store the blocks again, as a new upload** | 4,671 | Nothing |

Putting all of an owner's buckets in one partition was not modelled. It does nothing for existing buckets, and one stuck partition would stop them all.

A clone changes no rule of collection, quota or rescue. It costs disk twice, as before, and time that grows with the size.
A content key also authenticates, so a guest who had it could forge the other object with an altered holder. So a copy between buckets is still sealed anew if either has guests. A thief of an earlier era learns nothing from a clone, as its bytes are the old ones.

## Ranges

The aws cli copies in ranges of 8 MiB, whose ETags must be their MD5s. Records now keep each part's.

| For a longer PUT or part | Verdict |
|---|---|
| An offset into the segment | Its key would open the rest, and 8 MiB would keep 5 GiB alive. |
| An upload for each 8 MiB | The whole object could no longer be one part, and hosts judge popularity by upload. |
| **A derived key and an MD5 for each 8 MiB, and a clone** | Chosen. It costs a second pass of MD5, which was not timed. |

Parts of 5 or 15 MiB still move. Their ranges span parts that arrive in any order, and MD5s cannot be joined.

## Measurements

These are on the lines of `member-lines`, in seconds, with disks in memory. All nodes and the client shared three cores of a busy machine, which most rows kept over 60% full. Figures for 0.4 are one run of `waits`.

| Change | Task | Before | After |
|---|---|---|---|
| Shared parts | `aws s3 mv`, 300 MB | 146 (0.4) | 3.3, 6.5, 3.1 |
| Three rounds for a part, and its removal in batches | The same, of rclone's upload with the settings | | 2.8 |
| Clones | rclone, 300 MB to another bucket | 131 (0.4) | 2.7, 3.0, 3.0; later 3.1, 3.6, 3.6 |
| | The same by the aws cli | | 5.6, 7.5, 4.3 |
| Stretches | `aws s3 cp` in a bucket of one PUT of 150 MB | | 3.2, 3.1, 3.8 |
| rclone copies any size whole | Its move of 5.9 GB in a bucket | | 1.0 |
| 64 transfers and 128 checkers | 5,000 files up; no change; down | 149; 41; 42 (0.4) | 73; 9.2, 6.8, 8.3; 11, 10 |
| Those, with the index's shared rounds | The same | | 47; 4.3; 9.7 |
| 128 transfers, which was not kept | The same | | 46; 4.9; 7.3 |

The aims of 28, 3 and 8 s for small files are missed. The upload sends over 100 MB for 48, and 37% of its blocks go to two holders at once.
With 1 Mbit/s up and 4 down, 80 files of 73 MiB went up in 694 s and came back in 216 s, with no error. Folders of larger files were not tried on that line.

**A wrong guess.** `aws s3 mv` of 3 GB took 10.7 s, and fetched 18 MB, as no record over 2 KB was cached. Such records now are, and it takes 10.5 s. The time is the cli's 36 waves of ten parts.

**Checks.** Thirty copies were made while holders slept or were killed. All read back whole after a holder had been wiped. On a virtual clock, copies outlasted 50 generations and the real collection of their source.
That took 279 s, so the test that stays collects at once.

## Everything else

Each is one run. The other S3 operations that were timed took one to five round trips, and DeleteBucket about 1 s. The last column is a trial with the index's shared rounds, so it shows no change by itself.

| Task | Usual size | Ten times | Ten times, in the trial |
|---|---|---|---|
| DeleteObjects of 100 with versioning: markers; by id | 1.5; 2.1 | 19; 24 | 5.5; 9.5, with all keys at once |
| The page renames 100 files; deletes them | 2.0; 1.2 | 17; 9.2 | 11; 6.4 |
| `undo` of 100; `history` | 2.5; 0.9 | 11; 2.3 | 7.8; 2.0 |
| Complete of 36 parts; Abort, before the batches | 0.9; 0.6 | 3.9; 2.8 | 1.5; 0.9, with them |
| `status`; `rescue`; `doctor`, with 1,100 objects | | 4.9; 3.1; 1.5 | |
