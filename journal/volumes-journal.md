Packages: block. Release: 0.5. Status: current.

# One seek for a small block

**The problem.** A small PUT took 265 ms with disks in memory, and 485 ms on spinning ones, with no lid closing. At full size with lids closing it took 620 to 750.

## What each operation cost

`go test ./lab/disk -run xx -bench Store`, as root, counts what ext4 asks of the emulated disk. A seek is 17.5 ms and a flush 11, so the floor for 140 KB is 30 ms to write and 19 to read.

| Operation | Before: seeks, flushes, ms | After |
|---|---|---|
| A put of 140 KB | 4.2, 3.2, 116 | 1, 1, 32 |
| The same into a new shard | 7.1, 4, 178 | 1, 1, 32 |
| Eight at once | 22, 12, 543 | 4, 3.4, 128 |
| A reader's pull | 1.1, 0, 23 | The same |
| A whole block of 140 KB, for repair, parity or the scrub | 3.1, 0, 60 | 1.1, 0, 22 |
| One of 1 MiB | 3.1, 0, 73 | 1.1, 0, 35 |

A whole block took three seeks because its header lies at both ends of its file, and was read first.

## Options for the put

Only the last was built.

| Option | Seeks and flushes | Why not |
|---|---|---|
| Leave out the directory's sync | 3 and 2 at best | Only some file systems then keep the name. |
| Files that are made and written in advance, and renamed later | 1 and 1 | Their size is wrong until a second commit, and neighbours share nothing. |
| Blocks packed in large files | 1 and 1 | [As before](volumes-store.md): compaction, a table in memory, and a migration. |
| **A journal of fixed size ahead of the files** | 1 and 1 | Chosen. Small blocks are written twice, and the files stay the only thing that is read. |

Three rules keep it simple. Nothing changes a block that has an entry, so a replay cannot undo anything. A lap ends only when every file has been verified and synced. If anything is amiss, a put syncs its file as before.
Third copies, repair and large blocks do not use it, as nobody waits for 80 ms of theirs.

## In the lab

`town-evening --scale 0.03 --duration 90s --no-faults --disks --full-store --records 5000`, on four cores. Each is one valid run, with 78 small PUTs. Other changes lie between the two builds.

| Medians, ms | 7313aa78 | 7afe5e89 | Floor |
|---|---|---|---|
| The three streams of small PUTs | 491, 482, 477 | 402, 397, 410 | 352: 265 in memory, 30 for the block and 57 for the record |
| A DELETE, which stores no block | 221 | 229 | |
| A disk's busy share | 11.4% | 11.5% | |

So the disks do as much as before, but nobody waits for most of it.

## What is left

While lids closed in the same setting, eight laptops' syncs were traced for 45 s. The index made 1,424 of 1,698, and had 85% of their time. That is two commits a second on each, of which members' writes explain 0.3.
The rest are presumably changes of seats, and a PUT waits behind them. Blocks' files had 6%, spare copies 5% and the journal under 2%.

A start still reads every catalogue of both stores without a rest, as writes and `status` wait for that. It was not measured.

## The time of a replayed block

`TestAFullStoreOnSlowDisksThroughEveryFault` once reported `single_home`: a block's second home was dated 0.24 s after its acknowledgement, and a laptop lost power 6 s later.
A replay dated each file anew, so a copy on that laptop would count as having come after the cut, and the third copy as the second. That cause is from reading, as the run's disks were gone. An entry now has its time.
