Packages: check. Release: 0.5. Status: replaced by [the check of 0.7](outside-check-of-0.7.md).

# The outside check, on shared rounds and the journal of blocks

**The problem.** Since [the last check](outside-check-of-the-bench.md), one gateway's requests share rounds, a seat relays writes, small blocks are made durable in a journal, and chunks are signed.
The checker had only about five clients to a gateway. And by the store's own rule, its disks of 1 GB are too small to get a journal, so its power cuts could not test that.

**The result.** No lost write and no wrong answer, in 15 runs and 350,000 requests. One run failed the bound on collection. The product was not changed.
Seats always agreed within 15 s, in `habits` and `upgrade` too. Up to five runs shared twelve cores with other work, and those were 70% to 99% busy. So nothing here measures speed.

## What was added

This was a patch, and is now part of [the checker](../check/README.md). A model reader who had not written it found that it loosens nothing.

| Addition | What it does |
|---|---|
| `-crowd N` | Three loads of N requests at once through a gateway: small PUTs that are then read and listed; conditional writes of N keys from all three gateways; and reads of a few keys that never pause while those are written. The scene `crowds` has only these, twice over, in a storm. |
| `-thin MBIT` | Limits two gateways' uplinks, so that they have seats relay their writes. |
| Disks of 6 GB | They have journals. Each power cut counts the files of blocks that it has left empty. |

Two trials show that the new code is reached:

- A build that logs its calls made 3,234 `get_many`, 1,949 `reserve_batch`, 907 `put_batch`, 1,583 `hand` and 1,861 `since` in `crowds` (22).
- A build that does not replay the journal **failed** `power-cuts`, as it must: 17 objects were unreadable after three cuts. It is not among the 15.

## Runs

"Day" means generations of a day, with which nothing is collected. `power-cuts` and `crowds` always have those.

| Commit | Scene (seed), homes | Crowd, thin | Requests | Seats agreed, s | Result |
|---|---|---|---|---|---|
| `f676288e` | `habits` (21), 11, with the unchanged checker | | 22,874 | 1.9 | held |
| | `power-cuts` (21), 6, with the unchanged checker | | 21,532 | 7.1 | held |
| | `crowds` (21), 5 | 48, 10 | 15,711 | 5.3 | held |
| | `power-cuts` (22), 6 | 32, 20 | 25,574 | 4.3 | held |
| `91a19cab` | `old-disks` (21), 6, day, with reboots | 24, 20 | 53,510 | 13.9 | held |
| | `crowds` (22), 5, with lag and logged calls | 48, 10 | 14,311 | 4.8 | held |
| | `upgrade` from 0.4 (21), 6 | | 15,484 | 2.1 | held |
| | `storm` (21), 6, with lag, the wide load and generations of 6 s | 24, 40 | 34,352 | 14.6 | **Failed**: deleted blocks went after 177 s, of 140 allowed. All else held. |
| `ba180422` | `power-cuts` (23), 6 | 32, 20 | 26,137 | 6.6 | held |
| | `storm` (22), 11, day | 24, 20 | 19,138 | 12.1 | held |
| | `images` (21), 5 | 24 | 5,210 | 4.3 | held |
| | `old-disks` (22), 10, day | 24, 20 | 44,722 | 5.9 | held |
| | `crowds` (23), 10 | 96, 20 | 12,077 | 5.2 | held. One conditional PUT took 41 s, in the storm. |
| `2dfa07a3` | `power-cuts` (24), 6, with lag | 48 | 24,273 | 5.0 | held |
| | `upgrade` from 0.4 (22), 6, day | 24 | 14,691 | 2.8 | held |

Storms and series of cuts lasted 50 to 120 s, and not the usual 150. The 35 cuts of `power-cuts` (22 to 24) left a block's file empty 18,447 times, and every key was read back.
On two keys the search for one order timed out, so they were judged only read by read.

**The failure.** The bound allows two rounds of 40 s and 3 s a partition, and assumes ten partitions. That run had stored objects in 20 buckets, for which the same sum gives 200 s. The collector's pace has not changed.
That points to the check, but is no proof: the hosts' partitions were not counted. The bound was left, and the run was not repeated. The three other runs that collect took 120, 122 and 135 s.

## A second reading of the last patch

A model reader who had not written it found no limit raised and no judgement relaxed. `discord` now compares the homes of more epochs. There were two small gaps, which this patch closes:

- A guest who may only read used to send `If-None-Match: *` as a damaged upload, and then sent no conditional write at all. It does again, and must be refused.
- A conditional write with a repeat was excused from the 45 s for an answer. Each attempt is now held to that.

## Not checked

Versions and locks; lent disks; upgrades by vote; `parity`; objects that spread over volumes, as the largest here had 24 MiB among at most 11 homes; a disk that tears a sector. No count shows that a read was served during an install.
