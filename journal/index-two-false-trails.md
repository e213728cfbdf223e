Packages: index. Release: 0.4. Status: current.

# A night that did not park, and reads that failed on slow disks

Both failures pointed at the wrong place.

## `long-night` with seed 101

It was put down to that night's seven network partitions. But an odd seed also sets `timers.generation=30s`, and a laptop says that it never sleeps once it has been awake
for five sixths of a generation. So all 17 said so. The log shows every partition shrinking to three seats, as it may with two such laptops, and stopping when two of the three slept.

Real laptops can do the same, if they were left on for one night. `TestLaptopsThatStayedUpOnceAreNotCountedOn` lost its morning that way.

| Option | Why not, or why |
|---|---|
| A day's length of its own, apart from the generation | It would pass the check, and leave the real case. |
| Distrust all once one such laptop sleeps | One desktop's reboot would park the night of a cooperative that has enough. |
| **Distrust all once more of them are asleep than are seated** (`c80898a`) | Kept. A wrong guess costs a night's service, and not the morning's. |

`check.sh BIN OUT 13 101` then passed at `c88f2cc`, with 8 of 9 partitions parked.

The price showed in a small soak with `generation=40s`, where two laptops of 36 do stay awake. All 36 claim to, so the two are no longer believed. Its nights had answered
18 and 33 requests a second of 90, and then answered none.

## Failed reads in `drill full`

After a lid closed, 41 of 240 reads had failed after 10 s. The guess was that they waited for a frozen partition on a slow disk. The first rerun failed none, so the drill was
edited to close each lid in turn. Then 70 requests failed, all through one gateway, and the first of them began 5 s *before* a lid closed. That gateway reached nobody for about 20 s.

Its metrics showed 52,989 failed `index.get` rounds and 215 MB of memory, for about 1,300 S3 requests. The drill's planted records do not open. To make a snapshot, a gateway reads each such
record again, a few at a time. The first failure cancelled the group, whose loop went on through all 48,828 names. Each round then returned at once, but had already sent its five calls,
which outlive a round on purpose. Five loops in `internal/object` have that shape, so the fix is in the round: it sends nothing if its caller has given up (`181ee70`).

| `drill full` | Requests failed | Highest memory |
|---|---|---|
| `cabdba9`, with debug logs | 0 | 65 MB, and 82 in the last step |
| Each lid in turn, with the first window | 70 | 65 MB, stopped before the last step |
| `181ee70` | 0 | 64 MB |
| `c88f2cc`, with 26 MiB for the heap | 0 | 59 MB, and just over 60 in the last step |
| `f8fa1fd`, with 24 MiB; not kept | 0 | 56 MB, and 61 in the last step |

The memory was no leak. The live heap was 8.6 MB, but the program had grown to 23 MB. With 30 MiB for the heap and 8 MiB of mapped index, the limits added up to 63 MB.
A smaller budget binds only when much is live, and its cost in collections was not measured. The heap now gets 26 MiB.

**The last step still misses.** A smaller budget does not lower its peak. The guess is the copy's large commits, which was not checked.
