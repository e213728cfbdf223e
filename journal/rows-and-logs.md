Packages: index. Release: 0.7. Status: current.

# Rows in the file, and bodies in logs

**The problem.** The index was quick only while all of it was cached, at 800 bytes a record or more. A laptop that stays awake gets millions of records, and may have 1 GB.
A new seat took 14 minutes for a million, and `history` read the whole bucket to show ten changes.

## Method

Three laptops and a gateway ran as real processes on loopback, on four cores of a busy AMD EPYC. Each laptop had two threads, the lab's 5,400 rpm disk, and a control group of 1 GB that included its page cache.
One bucket had a million planted records with random uploads, and nothing was cached at the start. Those records have no endorsements, which add 153 bytes to a body and none to a row.
Each figure is from one run. [The figures](rows-and-logs.md#figures-as-the-manual-once-gave-them) have the results.

## What each change gains

| Change | Without | With |
|---|---|---|
| Two readers at the disk: the slowest urgent commit beside 64 readers, with nothing cached (`TestScaleColdReaders`) | 7.2 s, and the disk is called stuck | 2.2 s, with 9% fewer lookups |
| Rows, lists of uploads and shared commits, together: records copied a second | 860, in 0.6's first minute | 6,800 |
| Tables for frequent keys: one signature (`BenchmarkVerifyByOneKey`) | 62 µs | 23 µs |
| Those, and a processor that is left to the writer: records copied a second | 6,800 | 8,500 |
| A rule goes in batches and in the order of names: deletes a second | 19, earlier and on emulated lines | 120 |
| Large commits ask for runs of 1 MB, and take twice as many pages | 120 | 260 |
| The [window](overloaded-bucket.md) ignores a flush | 260 | 330 |

The lists of uploads were not measured without the rows. A prototype's copy made 49,484 seeks without them, and 4,524 with them.

## Designs that lost

These were only reasoned about.

| Design | Why not |
|---|---|
| Bodies in a second table of the same file | It would need no new rules for power cuts. But their pages would lie among the rows, so a start could not read just those, and a copy would seek. |
| Sorted runs with a sparse index, as in an LSM tree | Merging would touch no row. But sorting a full log in place rewrites at most a quarter as many pages as its writes have, and then one job also converts and reclaims. |
| Copying a log in its own order | The new seat would get its rows in no order, and rewrite all their pages with each commit. |
| A table by time, for history | It takes 60 bytes and a page's write for each record, and a seek to remove one. One time for each 4,096th of a bucket takes seven pages in all. |
| Answering "yes" for every upload while some are uncounted | Sponsors are charged by those answers. Searching the sorted lists is exact, and as short. |
| A delete that decides from the row alone | The old body must be kept in the past, and a conditional delete shows it to the gateway. So it is read anyway, and bulk work goes in order instead. |

## Wrong guesses

- **That `RWF_NOWAIT` only asks the cache.** On Linux 7.3 it also starts the read, so every waiting reader had already reached the disk. `cachestat` is now asked first.
- **That bodies were what made a rule slow.** Read-ahead had made those a fifth of the disk's time. The rest was commits of 2 MB that were cut into twenty runs, and a sweep that raced them.

## What is left

- A delete changes about five pages at random: its kept item, its release note, and two counts of its upload, with their branches. It also costs each node 1.5 ms of processor. So a rule misses the aim of 1,000 a second.
- A client's own deletes come in no order of hashed names. Each costs every seat a seek, unless the log fits the cache. So does each kept record that an undo reads.
- The history of one object in a bucket with versioning still reads the whole bucket.
- With 150 MB in place of 1 GB, the rows did not fit. 256 clients got 16 to 33 PUTs a second, and a seventh to a half of them 503. No laptop called its disk sick.

## Figures as the manual once gave them

### A million keys on old laptops

Three laptops had spinning disks and 1 GB each, and began with no body cached. Each figure is from [one run](rows-and-logs.md#method).

| | 0.6 | Now | Aim |
|---|---|---|---|
| Bytes to cache for a record (`TestARecordTakesLittleOfTheFile`) | 800 | 167 | 200 |
| New keys a second, for 256 clients | 170 to 209, with nearly all cached | 370 to 514 in each of five minutes | 300 |
| A new seat's copy | 52,000 records in its first minute, and 270 MB written | All in 118 s, and 972 MB written. Counting its uploads and copying its listing follow. | 120 s, 1.2 GB |
| `history` of ten changes | 154 s, on disks in memory | 0.2 s | 1 s |
| A lifecycle rule's deletes a second | 19, on emulated lines | 250 to 320, which **misses** | 1,000 |
| Emptying a bucket of 50,000 grows its index | 5 times | 2.7 times, and 5.5 while it lasts | |

Converting 0.6's file took a little over three minutes. Eight writers waited 0.7 s at most meanwhile.
