Packages: index. Release: 0.1. Status: current.

# bbolt, with readers held back until the fsync

## Choice

A host has 60 MB, may restart every day, and reads forty times as often as it writes. bbolt has no memtable, no compaction and no log to
replay: a host's share of 50 million records opens in under a millisecond, with 10 MB of heap. I did not build pebble beside it.

The price is in writes. A lone one dirties 14 pages and takes two fsyncs, which would be about 150 ms on a disk of 100 operations a second. A host gets
about 0.5 writes a second at peak, and concurrent ones share a commit. The file is mapped, so pages that have been read count in the
process's resident size, up to the whole file, although the kernel can drop them at any time.

## Found on the way

- bbolt shows a commit to new readers once its meta page is written, before the fsync. A seat could vouch for a write, lose power, and
  return as a second old disk. A reader that sees a transaction newer than the last fsynced one now waits.
- A copy arrives in name order, and bbolt splits pages in half. 732,420 records took 816 MB; filling pages to 90% during copies made it 492 MB.
- I first meant to empty any store with a bad record. Rot is noticed only on reading, so all of a partition's hosts could each hold one bad record
  and then empty themselves together. A bad record is now taken from another seat, and only a file that cannot be opened is set aside.

## Filling one bucket

64 gateways wrote 40,000 empty objects in 48 s, against 0.1's 44 s on the same busy cores. [The figures](earlier-figures.md#many-gateways-filling-one-bucket)
have the result. Profiles of the first seat showed three costs, which I changed together:

| Cost | Share of its time | Change |
|---|---|---|
| Unmapping every 16 lookups, which is under two writes, and the faults after it | 31% | Read the resident size, and unmap at 4 MiB |
| Answering other hosts' searches for a difference, which between seats was only writes in flight; partly the same faults | 17% | A seat in a stream of writes lets a small difference stand for five minutes |
| Commits of 1.7 writes each | 21% | Wait 4 ms after a shared commit; a lone writer never waits |

200,000 objects then took 132 s, where `2ce99cc` took 234 s (one run each, the second beside a drill).

A commit reads each changed page again, Linux maps 64 KiB around each, and nothing can unmap in between: 256 scattered writes mapped 17 MB. Hence the limit of 128 pages.

### Slow disks

The disk is the limit, at about two seeks a write and a third for the cold lookup before it. PUTs in each of two half minutes of `drill crowd`:

| | First | Second |
|---|---|---|
| 0.1, six runs | 972 to 1,135 | 1,261 to 1,447 in four, about 2,160 in two |
| `192f086` | 1,098 | 1,079 |
| Without the limit of 128 pages, which I blamed first | 1,020 | 1,060 |
| bbolt's array free list, two runs | 1,013, 1,056 | 1,153, 1,134 |
| Warming the file after a slow, shared commit (`1248c05`) | 796 | 1,510 |
| Warming it after 32 cold lookups in a row (`871230d`), four runs | 998 to 1,100 | 1,576 to 1,614 |

I take it that 0.1's needless searches warmed its cache. I did not find what made its two fast runs; long readers may have made bbolt append pages rather than reuse scattered ones.
A log before the tree would let thousands of writes share the branch pages, for twice the rate at best by my count. I did not build it.

### Not mended

The first seat reached 68 MB in the fill of 200,000, where `2ce99cc` reached 77. Both its heap and its mapping spike. Mapping 1 GiB from the start, so that bbolt
never stops to remap, gave 72 MB. A seat that falls far behind the rest holds a 16 KiB stack for each waiting write. Refusing those past 256 made a burst of 600 from
one gateway fail, as its budget for repeats ran out, so I dropped that.

## Rot, and format 2

Five flipped bits could keep a host from starting, as bbolt has no checksums and follows every pointer that it finds. A failed last fsync left memory and file apart.

| Option | Verdict |
|---|---|
| Set a damaged file aside, and start empty | As before. But rot in several hosts then empties them together, and it misses rot that bbolt does not trip over. |
| Another store, with checksums | Not built. It would bring back the memtable and the replay. |
| A checksum in each value, and a reader of pages that trusts nothing | Kept (`a0320b8`). It writes a new file from all that is whole, and only partitions whose digest then differs are copied again. Format 1 is upgraded by the same routine. |

That checked pages only at the start. The system reads a page again whenever it has dropped it, so a bit in a page's count could still hide entries while the host ran, and one in a pointer could send
bbolt round in circles. A test that flips bits in pages' layouts got a wrong answer within its first few tries.

Each page is now checked before bbolt reads it (`797db77`). Pages need no checksum for that: bbolt writes keys and values end to end, so a wrong count, position or length leaves a gap, and a page must begin with the key that its parent
gives. A lookup went from 3.4 to 9.3 µs on a busy machine. A commit checks each page once. A false alarm would have every host mend its file, so another test splits and merges pages at random.

That left a flipped pointer that lands on an older copy of the same page. For [that](bug-stale-page.md), and because [a mapped file freezes its host](bug-index-page-fault.md) on a hung disk,
format 3 is read and written without bbolt.
