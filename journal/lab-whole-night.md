Packages: lab. Release: 0.5. Status: current.

# How the lab plays the whole night

Every figure up to 0.4 came from 21,000 objects in memory. The second target has 50 million, on spinning disks, with two thirds of the laptops asleep.
These are the choices that were made to play that. [The baselines](lab-night-baselines.md) have the figures.

Every workload that played before expands to the same plan. That was checked by hashing the homes, devices, keys, requests and lids of all 51 files at `--scale 0.1`, before and after.

## Which format to plant

PUTting 50 million objects would take days, so records are written into the index files before the first start. Meanwhile the file's format went from 3 to 4, and the baselines need a store that 0.4 opens.

| Option | Why not, or why |
|---|---|
| A fast path in the store, for the lab | The product would know of the lab. A draft had one, at 21 µs of a core for each copy of a record. |
| A frozen writer of format 3 in the lab | A second B+tree writer and a second sealer, for ever. Each run would also begin with a migration. |
| **The store's own `Merge`, in a process that can be another build** | Chosen. About 37 µs a copy, on four shared cores. `--planter` names an old lab, and the order that it reads is plain JSON. |

Uploads' IDs sort as their records do, so a commit touches few pages of the table that counts them. A real copy touches more.

The first run on 20 cores failed while planting. Nine batches for each core queued behind commits that took over 5 s, and the store refused them as it would on a hung disk. Four cores had never shown it.
Each index now gets one batch at a time.

A smaller cooperative could have all 1,024 partitions, each smaller, or fewer at their real size. What breaks at real size is the time that one partition takes to copy, so it has fewer, and the workload's own come first.
The largest bucket does shrink: 690,000 records at a tenth of the size, and 5 million at the whole.

## Disks

The drills' ext4 on a FUSE file was kept, since only a real file system shows what a sync costs. The image is in memory, and so is its cache, so a laptop's index takes its size twice. That, and not the processors, bounds a run on one machine.

A scaled data set fits any page cache. A memory cgroup would squeeze the index and the heap along with the blocks. So the lab drops the blocks' pages itself, whenever a disk has read more than the real share.
What was written in the last 10 s stays, or every third copy would cost a read that life does not have.

The model is flat: a short seek costs as much as a long one, and the disk's own cache sorts no writes. That overstates an index commit, whose pages lie close together. Directories stay cached, which understates a cold read.

**A killed lab hung twelve loop devices.** The guess had been that the kernel ends a FUSE connection with its process. But the library opens `/dev/fuse` without `O_CLOEXEC`, so every node held every connection, and a node that waited for its disk could not end.
The lab's own threads can wait there too. It now opens the file itself, and a small process ends each connection when the lab dies.

## Room

With real disks and 12 GB of data, a design could put every copy on the third that stays awake. So `--room` shrinks the offers until three copies fill 75%.

- A host counts its index against its offer. At a tenth of the size that is about 470 MB beside 80 MB of room, and it grows by night, so no allowance leaves the room what it should be. With a full store the offers stay real, and the audit holds the laptops that never sleep to their room. A design is then not told of the limit, so play it with `--room` alone as well.
- By itself, on `town-evening` at a twentieth for 60 s, it made 0.4 refuse 54 writes with 507. That run was also invalid, at 96% of four cores. Among 15 homes the room for repair takes most of the free quarter, and one pack is a fifth of a laptop. Stand-ins stayed for good, so with scaled offers the lab starts once their number has stopped falling.
- Planting blocks was not tried again: 400,000 files for each laptop do not fit.

## Earlier nights

Drawing more days from the same generator would have changed the measured night. So the habits are kept, and the earlier nights draw their chance apart.
At `long-night`'s pace three of them take 36 minutes. `--day` shortens them, but a design that learns by its compressed timers then sees nights of minutes, so score it at the true pace.

The audit still allows no move of preloaded data, and the drill `habits` judges those that follow a habit. 0.4 passes it by moving nothing, and 73% of its blocks have a copy on a laptop that never sleeps. So the drill has never seen a move.

## Joining

A true admission takes the keeper's device and phrase, which the lab does not run. A laptop that has retired and takes that back is the same to placement and to the index. It does not test the roster's part, or a node that has never seen the mesh.

## Jobs

Grouping a stream's requests afterwards would have needed no new field, but a client waits, retries and gives up, and a stream does none of that. So jobs are a list of their own, scored apart, and the headline keeps its meaning.
The three workloads of the target have none. The clients' waits between attempts are approximations, and were not measured from the programs.
