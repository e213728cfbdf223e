Packages: block. Release: 0.1. Status: current.

# How a host keeps blocks

## The problem

A full laptop holds about 400,000 blocks on a disk that may manage 100 operations a second, and the
whole node has 60 MB. Three things had to be cheap: a durable write, a start, and a listing of one
volume with each block's size and generation. Opening every file for its header would be 400,000
seeks, over an hour.

## Options

| Option | Why not |
|---|---|
| Blocks packed in large append-only files | One sync a write, but deleting needs compaction, which needs free space just when the disk is full, and a table of offsets in memory. Not built. |
| A file per block, and a bbolt index | Each commit is two more syncs, and a damaged index file stops the store. Not built. |
| Size and generation in the file's name | A reader knows neither, so finding a file needs every name in memory. Not built. |
| **A file per block named by its reference, and an unsynced log per directory** | Chosen. A read needs no index at all. The log is only a summary, so any damage to it is mended from the files. |

## Sync before or after the rename

The usual recipe is write, sync, rename, sync the directory: two commits of the file system's journal.
Renaming first lets one commit carry both. Measured on a fresh ext4 loop device, 500 blocks of 150 KB
(`BenchmarkPut`, counting from `/sys/block/loopN/stat`, two runs each):

| Order | Writes per block | Flushes per block | Time per block |
|---|---|---|---|
| sync, rename, sync directory | 5.1 | 4.0 | 1.8 and 2.2 ms |
| rename, sync, sync directory | 3.0 | 2.0 | 1.2 and 1.6 ms |

The price is that a power cut can leave a torn file under a final name. Nobody has a receipt for it,
and its record in the log is written only after the sync, so the rule "verify any file without a record"
covers it. Replacing a file still uses the usual order, since the old copy may have been acknowledged.

## A full disk's worth

`BenchmarkFullDisk`, 400,000 names in 82 volumes, from the page cache: writable 74 ms after opening,
5.6 ms to list a volume, 0.49 s to list everything. Reads do not wait at all. A cold, slow disk was
not measured: there the start reads 26 MB of logs in 82 files.

## Quota

A strict share per host does not fit one volume per object. With 600 hosts and 4,000 members, a member's
share of one host is about 75 MB, so a 2 GB file would need 27 volumes and be unreadable on half of all
nights. An upload that has started may therefore overdraw by up to 1% of the host's disk. No member can
fill the disks that way, but the quota is exact only for small objects.

## A wrong guess

The store first took "there is a validly signed header here" to mean that a name was taken. For a
missing file that header is all zeros, and an all-zero signature verifies under the all-zero key for
about one message in four. The model test found it on its first run, with the all-zero reference.
