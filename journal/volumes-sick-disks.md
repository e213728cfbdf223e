Packages: block. Release: 0.3. Status: current.

# Sick disks

## Problem

A host counted as stalled only if it stopped answering pings, and as gone only if it stopped sending beats. Neither touches the disk.
At a12b2de one frozen file system among nine homes hung 14-16% of PUTs for 45 s. A host with an unplugged disk was never
repaired around, and `status` said "Nothing to repair".

## Two mechanisms, because there are two deadlines

A request may lose a second. Giving up seats and copying 300 GB must not start that soon, as an old disk can take several seconds
to spin up. One threshold cannot serve both.

**Requests go round a slow disk and judge nothing.** After 450 ms the block also goes to the third holder, which needs it anyway.

| Option | Why not, or why |
|---|---|
| The writer times the whole call | It cannot tell a disk from the holder's queue. Its limit for 1 MiB would be 1.4 s, and each false alarm costs the member's line a block. |
| A slow holder answers early, without its own receipt | Where every disk is slow, receipts that were about to come are thrown away. |
| **Whoever sends the block gathers any two receipts, and a holder's own disk is one attempt among three** | Chosen. No byte is wasted, and the writer's loop and the holder's became one (`contact.Gathering`). |

These were reasoned, not measured.

**The host judges itself**, by a proof every 15 s. It is stalled only if no write at all has ended for 10 s, so a busy slow disk is
not sick. Waits are counted in ticks, so a sleep is no stall.

| How others learn | Why not, or why |
|---|---|
| It only stops beating | 52 hours in two homes. |
| A flag in each comparison | Every user of placement needs a second notion of "does not count", and nobody asks for up to 12 hours. |
| **It signs the verdict on itself** | Chosen. Gossip, placement and the return already exist. A host can harm only itself by it, and no deletion rests on a verdict. |

Rot is mended in place first, since one bad sector says little. Only a disk that spoils eight mended blocks again is given up.

## Stirring

A closed laptop that woke for seconds restarted its witnesses' count. A host now gives no sign of life until it has been awake for
five minutes, by both clocks. It must also decline to testify for itself and to overturn its verdict, or the first inquiry during a stir undoes the rule.

## What the tests found

- A block is renamed before it is synced, so a stalled write leaves a readable file. The third holder took that for a copy, and the block stayed
  in two homes. It now confirms, which waits for the write.
- The node's log is usually on the same disk, and is written under locks. It now has a queue. This came from reading.
- `doctor` tried a write, hung beyond any signal, and so never printed the fault that the node had found.

## Runs

Real processes on loopback, one host on an ext4 image. Five PUTs and five GETs a second; every fifth PUT is 3 MB.

| Fault | a12b2de | Now |
|---|---|---|
| Frozen, nine homes, 400 PUTs of 100 KB | 14-16% fail after 45 s | None fails, twice |
| Frozen, six homes, 200 PUTs | not run | Slowest PUT 0.51 s and GET 0.17 s. All 350 blocks on three other hosts 90 s after the freeze. |
| The same on cores shared with builds | not run | Five PUTs took 1.1-3.0 s, and one took 1.3 s before the fault. Not explained further. |
| Shut down, so that every call gives EIO | never repaired | Slowest PUT 0.17 s and GET 0.10 s. All 350 on three other hosts. |

The witness's `sick-disk` scene broke no promise in 6,475 requests. A read-only remount was not run by itself: it fails the same proof.

## Figures as the manual once gave them

The speed of large objects is in jobs.md.

These were **not repeated for 0.5**. They are of a build shortly before 0.4, on a Linux VM with 32 cores of AMD EPYC, shared with other work.

#### A sick disk

Twelve laptops on four cores, with their disks in memory. Seeds 6, 8 and 10 made 76,506 requests, and none failed. Every block was in three other homes within 54 s.
An earlier checker measured that, with the peak's mix of requests. The scenes `lab-sound-disk`, `lab-hung-disk`, `lab-dead-disk`, `lab-read-only-disk` and `lab-garbled-disk`
of [today's](../check/README.md) play the same faults, and keep each request's times in their record.

| Slowest under 1 MB, in seconds | No fault | Stalled | EIO | Read-only | Rotten index |
|---|---|---|---|---|---|
| HEAD | 0.23 | 0.25 | 0.59 | 0.22 | 0.22 |
| GET, whole or a range | 0.73 | 1.22 | 1.50 | 0.60 | 0.54 |
| LIST | 0.38 | 0.58 | 0.58 | 0.43 | 0.52 |
| PUT | 1.11 | 1.18 | 1.03 | 0.98 | 1.04 |
| Multipart upload, all calls | 0.59 | 0.58 | 0.61 | 0.93 | 0.98 |
| CopyObject | 0.89 | 0.91 | 0.90 | 0.66 | 0.78 |
| DELETE | 0.46 | 0.69 | 0.83 | 0.24 | 0.76 |
| CreateBucket | 0.68 | 0.76 | 1.25 | not run | not run |
| DeleteBucket | 1.29 | 1.31 | 1.30 | not run | not run |
| ListBuckets, HeadBucket | 0.72 | 0.66 | 0.63 | not run | not run |

The two slow GETs waited in sound hosts' queues. A larger transfer can lose more if the sick host was its direct path: a copy of 5 MB took 5.9 s, against 3.8 s.
With 231 laptops awake, `keyroute doctor` took 0.6 s and `keyroute status` 2.6 s. With a third of them frozen, each took up to 8.2 s.

#### The store

`go test -run - -bench . -benchtime 10x ./internal/block/store`, on tmpfs, with 400,000 blocks:

| What | Figure |
|---|---|
| Storing 150 KB | 0.3 ms |
| From opening to the first write | 120 ms |
| Memory kept | 0.25 MB |
| Listing one volume, and all | 10 ms, 0.8 s |
