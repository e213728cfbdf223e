Packages: repair. Release: 0.5. Status: open.

# Third copies that took minutes

**Found by** two runs of the lab on a busy machine. While lids closed, one new block in a hundred waited over two minutes. Their logs were not kept.

**It did not recur as such.** On the same code, one run each:

| Run | A third copy's p99 |
|---|---|
| `town-evening` at 0.04, with eight times its writes, 0.3 of its reads, and 45% of lids closing | 1.6 s, and none of 1,857 over 25 s |
| `town-evening` at full size, on disks; some machines were starved | 18 s |
| Two runs whose cores and lines were both full | 25 and 41 s |

Reading found two causes, and each has a test that fails without its fix. Which of them the first runs met is not known.

**1. A pull that was ended while its bytes came.** An order for third copies had 10 s in all. A line that is full of reads gives copies a twelfth, or 83 KB a second at 8 Mbit/s, so one block takes 13 s.
Since [the replicator](repair-one-queue.md) pulls, an order that is ended loses all that has come. The other holder was tried with the same result, and then a stand-in, for as long as the lines stayed full. So this was a regression.
An order now goes on while its source sends this host 256 KiB of third copies in each such wait.

**2. The holder that owes the copy sleeps, and so does the third.** Only that one holder would look for a stand-in, after 15 s. The other's comparison counts a sleeper as a holder, so the block spent the night with one copy awake.

| Option | Why not |
|---|---|
| Each holder makes sure of three awake copies after 35 s | Any nap just after a write would make fourth copies. |
| The same, only if both others sleep | Fewer such copies, and it misses a holder that has restarted and forgotten. |
| **The holder that owes the copy tells the other once it is made** | One datagram. Without it after 35 s, and with a holder asleep, the other finds a stand-in. |

**What failed.** Having the gateway keep its latest blocks, and send the third copy. It covered only 16 MiB, and [upset a test of `status`](repair-attempt.md).

**What is left.** If both holders sleep within seconds of a write, its third copy waits until one wakes.
