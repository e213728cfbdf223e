Packages: host. Release: 0.2. Status: current.

# What a host costs its donor

Figures are from VMs of 8 cores unless stated. "Released" is `8073cfd`.

## At rest: the runtime woke more often than the node

The target is 0.5% of a core, and `at-rest --scale 0.25` had given 0.51 to 0.54%. I expected timers, and a slower tick or keepalive to be the
price. But of one host's 57 wake-ups a second, 37 were Go's monitor thread, with a third of the CPU time, which a Go profile does not show.
Every ordinary system call wakes that thread in case the call blocks. Of the node's own 20, its constants account for 8 keepalives and 4 ticks.

| Step, run side by side with the one before | `GOMAXPROCS=1` | 8, as on a real laptop |
|---|---|---|
| Before | 0.33%, and 0.34% in a second run | 0.43% |
| Raw `recvmsg` and `sendmsg`, which cannot block (`a23a17b`) | 0.27% | 0.37% |
| Empty partitions are not assessed twice every 15 s | 0.19% | 0.24% |

The second was a third of the profile: among 38 laptops each has 135 seats. Keepalives and the tick are as they were, so sleepers are noticed as
soon. The price of the first is that a goroutine which computes without a system call is preempted only from the next timer on, at most
250 ms away, and the socket's reader has to yield by itself. Two threads in place of eight gave 0.23% against 0.24%, so hosts are not capped.

## At peak: garbage, and keys

A host of 60 with 906 gateways had about 6 MB of live heap, besides the profiler's, and 41 MB resident. 17 MB of that is the program. Peaks are transfers, which
the collector lets double. Two changes:

- **A memory limit that follows the live heap.** It was 36 MiB (now 30), or a quarter above what the last collection left. A fixed limit would have the
  collector run without pause once the live heap passed it, which the 32 MiB of requests that a host admits can bring about.
- **Idle sessions drop their expanded AES keys**, the largest item that grew with peers: 10.5 MB in 13 hosts' profiles, of about 27 that did.

With 150 laptops and 2,500 gateways on 32 cores, the largest host went from 80 and 73 MB to 53, 52 and 52. The median hardly moved, from 40 to 38.

Those runs had more late first bytes than released (72 to 108, against 26 and 33), with many other changes between the two. So I ran `714b4f0` with and
without the raw calls and the limit, on 60 laptops and 906 gateways, in this order:

| Seed | Build | Machine busy | On time | Late first bytes | Mean host's CPU | Largest host |
|---|---|---|---|---|---|---|
| 1 | with | 64 to 80% | 99.50% | 25 | 2.4% | 54 MB |
| 1 | without | not read | 99.38% | 17 | 2.9% | 58 MB |
| 2 | with | **100%: invalid** | 29.65% | 960 | 2.1% | 55 MB |
| 2 | without | 72 to 82% | 98.43% | 135 | 3.0% | 74 MB |
| 2 | with, again | 41 to 67% | 99.43% | 18 | 2.8% | 54 MB |

That shows no cost from these two, and does not find the cause, which [turned up later](mesh-many-gateways.md). The invalid run answered almost nothing from the moment that the machine saturated, and did not
recover. Released did the same once with 2,500 gateways. That is not mended.

Left alone: unmapping the program's own pages after the start, which would lower the figure and free nothing; and the roster, whose 10 MB at
4,000 members the lab does not show, as all its gateways are one member's.

## A full, slow, cold disk

The earlier run on throttled cgroups was 100% on time because the data was small and cached. `drill full` plants a laptop's share of the
full size on ext4 over an emulated disk (`lab/disk`). Released failed no request there, but its disks were 97 to 99% busy for as long as the drill ran.

| In the second minute after a cold start | Disk busy | HEAD p50 | GET p50 | PUT p50 |
|---|---|---|---|---|
| Released | 99% | 282 ms | 625 ms | 2.1 s |
| With rests (`c5f7ba1`) | 55% | 89 ms | 278 ms | 0.73 s |

Two jobs had the disk. I changed both at once, so their shares are not known.

- **Checking the catalogues against the directories** is a seek for every 50 names. It now rests three times as long as it waited. Trusting
  the catalogues until later would cost nothing, but after a power cut they lack blocks that have receipts, and `retire` counts from the listing.
- **Changing the epochs of empty partitions**, 850 seats a host in so small a cooperative. After a slow commit they now wait for a rest, or
  ride with a record's. They then go at 110 to 250 a minute.

### Copying a partition from a cold disk

bbolt reads one page at a fault, a partition's pages are all over the file, and a fault stalls a thread unknown to the scheduler. One laptop lost its
index, and had 330 MB to copy:

| Sources | Copied in 3 min | HEAD p90 meanwhile | Requests failed | Highest memory |
|---|---|---|---|---|
| Released: a page at a time | 32 MB | 1.1 s | 0 | 100 MB |
| Fetch the MiB around each missed page (`c5f7ba1`) | 147 MB | 10 s | 17% | 133 MB |
| One reader warms the file in order while copies wait, in reads of 8 KiB (32 cores) | 20 MB in 160 s | 0.3 s | 0 | 63 MB |
| The same in reads of 2 MiB (`6d0ed23`, 32 cores) | 46 MB | 0.3 s | 0 | not read |
| And one catch-up slot to a partition, not all four (`714b4f0`) | 72 MB | 0.4 s | 0 | 82 MB |
| And large batches commit one at a time (`0566669`, 32 cores) | 45 MB | 0.5 s | 0 | 64 MB |

The fastest was the worst. I take it that several walkers each held the one thread through a fault that queued behind the fetches. It also copied nothing in
its first minute, as a reply took longer than the 8 s after which the caller gives up; replies now stop growing after a second.

So a copy's first three minutes are no faster than they were (47 MB for released on 32 cores): the gain is for the requests beside it. 64 MB still
misses the 60. In the shorter trials, the laptop with no index reached 57 to 60 MB in its first 20 s, before it had copied much. [The cause](#the-64-mb) was found later.

The receiver is the next limit: 23 to 28 s of disk for a partition, since the table of uploads is written in random order. bbolt's array free list
was no better than its map (24 to 28 s; a lone write 133 ms against 141).

### Mapped pages

After reads all over a 492 MB file, 452 MB of it was resident. Unmapping the file every 16 lookups left under 1 MB. This moves the pages from the
process's account to the page cache's, and frees none. It costs faults: a read took 5 µs, and takes 38 on busy cores.

## The drill's own mistakes

- Planting all partitions in each commit left a file of 814 MB for 577, with a free list that every later commit rewrote.
- One run started in 1 s and not 9: its cache had survived the remount, most likely in another program's new mount namespace. The mount is now in none,
  and the drill fails if the device is still in use.

## A cost that showed later

Filling a bucket with a million empty objects took 26 minutes against `baseline`'s 19, on different machines. With 40,000 objects side by side, 0.1 took 37–44 s
and `206bb5c` 47–55 s. `c5f7ba1`, which unmaps the index and bounds the heap, took 50 and 53 s, and its parent 46 s twice. So that commit is part of the cost, and the
rest came before it and was not traced. It stays, as the same fill's largest host fell from 833 MB to 55.
[index-store.md](index-store.md#filling-one-bucket) has what became of it.

## The 64 MB

I expected the copy's large commits. Sampling each host every 50 ms showed the laptop with no index passing 60 MB within two seconds of its start, nearly all of it
heap and stacks. It had 2,500 goroutines: one for each partition and each fellow that told it of a later epoch, all waiting for the slow disk. Also, the heap's
budget had assumed a program of 17 MB, which had grown to 20.

| `drill full`, one run each | Highest memory | Copied in 3 min |
|---|---|---|
| Before, with profiles being taken, which add a few MB | 68 MB | 59 MB |
| 48 epochs at once from each fellow, and a budget of 30 MiB (`192f086`) | 57 MB | 82 MB |
| Scattered batches split (`871230d`) | 59 MB | 68 MB |
| A whole copy's commits end at 288 pages (`6092744`) | 54 MB | 36 MB |
| `5e91c87` | 56 MB | 37 MB |

The large commits were the second peak, and 59 MB left no margin. Bounding them costs about half of the receiver's speed on such a disk, since each commit rewrites
much of the table of uploads. The last two runs may also be lower because they got less far. The drill ends with a ninth of the index copied.
