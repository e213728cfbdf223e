Packages: index. Release: 0.1. Status: replaced by [a fixed set of laptops that stay awake](index-bench.md).

# Standbys are chosen by rank, awake or not

## Problem

A partition's share of 50 million records is 22.4 MB, and takes 18 s to copy over a home's uplink. A seat must move in 2 s, so some
candidates keep a copy ahead of time. All copying at bedtime must stay under 1% of the 720 GB that the uplinks carry in that hour.

## Both options, run

`go test ./lab/indexsim -run ScaleBedtime -scale -v`: 200 partitions of 15 candidates, each asleep with a chance of 30%, on the
cooperative's first night, when nobody has an old copy.

| Standbys | Seat moves for each partition | Whole copies | Copies during a move | At 50 million records |
|---|---|---|---|---|
| The best two that are awake (44d8fa7) | 1.67 | 2.34 | none | 54 GB, 7.5% |
| The best four, and one more if they all sleep | 1.67 | 0.36 | none | 8.3 GB, 1.15% |

The first makes a new copy whenever a seat or a standby sleeps. The second makes its copies by day, and at night only when
four of the nine sleep. At the target of 20 million objects that is 0.46%. At 50 million it misses the 1% on the first night. On later nights the
extra standby often has an old copy, and a day's difference is 2.5 MB.

The cost: nine copies of the index instead of seven (492 MB on a host), and each write is copied to two more hosts.
