Packages: block. Release: 0.1. Status: replaced by [stripes](stripes.md).

# One volume for an object, or a volume for each block

## The problem

An object on one volume has three uplinks, and at night often one. Spread over many volumes it has many,
but it is whole only while every one of them has a holder awake.

## Options

1. **One volume**, left only when a holder is lost in mid-upload.
2. **Striping**: each 1 MiB block picks its own volume. It is in commit 569749d, behind `KEYROUTE_STRIPE=1`.

Both ran in the lab, each run alone on an 8-core virtual machine.

| | One volume | Striped |
|---|---|---|
| 64 MB GET, 100 Mbit/s down, 10 homes | 9.7 s, 14.3 s | 8.6 s, 8.6 s |
| 64 MB PUT | 28.2 s | 28.5 s |
| evening-peak, scale 0.1, 90 s: on time, two runs | 99.36%, 99.70% | 99.49%, 99.61% |
| Of 53 originals (about 2.5 MB), failed for sleeping copies | 0, 1 | 5, 2 |
| Median GET of an original | 1,217, 1,165 ms | 900, 935 ms |

The 14.3 s GET had one holder that could be reached only through the trees.

## Choice

One volume. Striping is faster, by a fifth or so for a photo and more when a holder is hard to reach. The
workload's score cannot tell them apart, because it reads large objects only in ranges of one block.

A restore reads them whole. With 30% of laptops asleep a volume is out 2.7% of the time, so by arithmetic
a striped 16 MB backup pack is unreadable 35% of the time and a 2 GB file always. Even the three-block
originals show it above. It also fails in the worst way: five of those seven were cut off after the
answer had begun.

## What it costs

A popular large object is limited by its holders. Caches take over blocks that several people read (see
[peak-block.md](peak-block.md)), but they cannot help six people who watch different parts of one film. That
stream was 85% on time in the full-size baseline, and 34% at twice the rate.
