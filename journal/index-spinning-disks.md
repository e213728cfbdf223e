Packages: index. Release: 0.5. Status: current.

# Why a hot bucket stopped

**The problem.** With the full store on spinning disks, [0.4 scored](lab-night-baselines.md) 32.6% on `hot-bucket` and 73.7% on `long-night`, against 99.7% and 97.7% without.
Even with no ballast, a hot bucket had stalled for over 20 s while lids closed. There were three causes, and each hid the next.

They were found with `hot-bucket` at a scale of 0.03 on four cores, with 98,000 planted keys, empty objects, and the full rate of 100 writes a second.

## 1. A seek for every page

A commit took the lowest free pages. Those are the ones that earlier commits replaced, and lie all over the file. The busiest disk was 98% busy, and 1% of the writes were on time at ten a second.

The roofline of a commit is two seeks and two flushes, or 57 ms, and 0.05 ms for each page. Measured with `go test ./lab/indexsim -run ScaleSpinningDisk -scale -v`, once each, on a bucket of 200,000 with random uploads:

| Records a second, and the slowest commit | Commits of 1 | Of 16 | Of 128 |
|---|---|---|---|
| Lowest free pages | 4; 0.34 s | 13; 1.5 s | 19; 7.6 s |
| Runs of 16 pages or more, or else the end of the file | 14; 0.24 s | 158; 0.28 s | 370; 1.1 s |
| Runs of 64, and a reserve that grows by 4 MiB | 15; 0.28 s | 187; 0.26 s | 269; 2.4 s |
| **Runs of 16, that reserve, and a sweep that does not rest once a third of the file is holes** | 14; 0.31 s | 177; 0.41 s | 523; 0.43 s |

The median lone commit went from 272 ms to 61. A host gives up its seats when a commit takes 5 s, so before this any copy could cost it all of them.

- Writing in runs leaves holes that no commit wants. The sweep that shrank the file now also clears the stretches with the most holes. Longer runs were worse only because it fell behind, and commits then had to use the holes.
- The cost is bytes and room. A commit of 16 writes 580 KiB against 340, and in the test of the package a file under constant writes grew by 60%.
- Writing through the gaps between free pages would need no sweep, but rewrites live pages, which a power cut could tear. A log ahead of the tree would save one seek of two, and still need this.
- The emulated disk charges a whole seek for any gap. A real one is kinder to pages that lie close, so the old code was probably less bad in life.

## 2. Standbys that never caught up

With that mended the bucket served until its third seat slept, and never changed its seats. Digests are stored for 256 ranges of a bucket, so a standby that lacked 1,500 writes scanned the whole bucket, as did its source.
Under a stream of writes it never finished, and the change's own copy waited behind it.

| Option | Result |
|---|---|
| A third level of digests | Not built. It costs every write a page, needs a migration, and leaves scans of 1,200 records at five million. |
| A log with a cursor for each source | Not built. The sources change with the seats. |
| **A list of the latest keys, read backwards until the digests add up** | It needs no state at the reader and no migration, as it is only a hint. |

`go test ./lab/indexsim -run ACopyComes -v -copy-size 200000`, with five seats, 20 Mbit/s uplinks and round trips of 80 ms. The clock is virtual, so the processor and the disk cost nothing.

| | Before | After | Roofline |
|---|---|---|---|
| A whole copy of 92 MB | 54.8 s, from one seat | 10.6 s, from five | 8.2 s |
| 2,000 missed writes | 3.5 s, 2.1 MB, 3,743 scans | 0.8 s, 1.1 MB, none | 0.5 s, 0.9 MB |

That was not yet enough. A standby heard from the seats every 15 s, and its disk took 6 s for the writes of that time. So it now pulls every 2 s while a stream lasts, and a change ends a catch-up that is in its way.

On a spinning disk a whole copy is bound by the table of uploads, where each record changes a page of its own. By arithmetic that allows about 1,500 records a second, or an hour for five million.
The lab's ballast hides this, as its uploads sort as its records do.

## 3. Listings that starved the snapshot

Then the bucket collapsed with no lid closed. Each LIST fetches the changes since the snapshot from the seats, in the index's class. The owner's work on the next snapshot went in the class below, and each merge held it up while 2.5 MB were sent.
So the changes piled up, the listings grew, and the work went slower still. This was inferred from the code and from uplinks that rose from 5 to 9 MB/s, and is the likely cause of the stalls without ballast. Those were not played again on the old code.

Merges now run beside the adding of changes, whose calls go first. Listings give way once the changes pile up. In the first 40 s of one run each, the requests that waited went from 1,542 to 68. The parts of that were not measured apart.

## Where it stands

One run each, with `--full-store --disks --no-audit`, on a quiet machine with 32 cores. All but the last shared it with another, on other cores. These also have the wider seats, eleven here, and so show both changes together.

| Workload | Records a laptop | On time | Worst 10 s | Slowest | Other buckets' GETs |
|---|---|---|---|---|---|
| `hot-bucket` at 0.1, on 0.4 | 62,500 | 32.62% | 17.3% | | |
| The same now, with the same hot bucket | 20,000 | 99.68%, under a ceiling of 99.88 | 98.4% | 4.2 s | 99.3% |
| `hot-index` at 0.7 of its reads, with no listings | 3,000 | 89.1% | 27.8% | 8.5 s | 99.8% |
| `hot-index` at 0.3 of its reads | 3,000 | 46.8% | 1.2% | 31 s | 96.0% |
| `hot-index` whole | 3,000 | 2.0% | 0.3% | 35 s | 71.9% |

The last was invalid: the lab ran out of open files, and misread the processors' load. No reply was wrong in any. `long-night` was not run for this entry.

**So the full rate is missed.** With 100 writes a second, the two middle runs had nearly every request on time until the first lid closed, and got through two and four changes of seats.
Without listings each change cost a few seconds, and the bucket stopped in the last 8 s. With them it fell behind after one stall, and did not recover. The whole workload fell behind after 9 s, and its seats never moved before all eleven slept.
None of this was traced. The leads:

- A read asks nine seats of eleven, and needs six. At the full rate a seat gets 2,100 calls a second, and the busiest used 73% of its one core.
- The fullest uplink was 60 to 88% busy over a whole run, so more in its worst part.
- Messages of up to 16 KiB leave at once, so nothing sheds the index's own load, or puts a change of seats ahead of it.
- A change waits for a standby's copy, and other seats defer to it meanwhile.

## Figures as the manual once gave them

These were measured on 0.5, unless they say otherwise or name a later mechanism. A command that begins with `-run` is of `go test ./lab/indexsim -v -timeout 0`, which runs the real servers and clients on a virtual clock.

### At 50 million records

`-run 'Scale(Host|SeatMove)' -scale`, without logs. A host's 732,420 records take 480 MB. On a busy AMD EPYC with a warm cache, it opens them in 1.3 s, and reads one in 20 µs.

| Copying, with five seats on 20 Mbit/s uplinks (`-run ACopyComes -copy-size 200000`; the processor and the disk do not count) | Bytes | Time |
|---|---|---|
| 200,000 records | 92 MB | 10.6 s |
| 2,000 that a host has missed | 1.1 MB | 0.8 s |

On an emulated spinning disk (`-run ScaleSpinningDisk -scale`) a lone write takes 61 ms. A host stores 191 scattered records a second in commits of 16, and 544 in commits of 128. The floor is two seeks and two flushes, 57 ms.
After a power cut (`-run ScaleColdStart -scale`), it opens 400,000 records in 5.2 s, of which the disk needs about 3.5. Its slowest commit beside 100 lookups a second then takes 0.5 s.
