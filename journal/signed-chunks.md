Packages: object. Release: 0.5. Status: current.

# Signed chunks, and copies under faults

**The problem.** Only AES-GCM authenticated a chunk, so whoever could read an object could make other bytes for it. That was known of a [clone](copies-without-bytes.md), whose key a later guest of the other bucket learns.
But it had always held for the shared bucket itself. A guest who may only read needed no laptop for it, as gateways serve each other from their caches. With `--all`, every member is such a guest.

| Design | Verdict |
|---|---|
| No clones between buckets | It leaves the older hole, and a copy takes minutes again. |
| Each block's hash in the record | Every range would fetch whole blocks, and 5 GiB would add 160 KB to a record. |
| A BLAKE3 proof against the block's signed header | It needs no new format, and would cover old objects too. But a source must read all of a block for any range, caches must keep proofs, and parity must rebuild whole blocks. |
| A signature inside the old size of a chunk | A part of 8 MiB would take nine blocks. |
| **A signature after each chunk, by a key of the upload** | Chosen. Chunks still authenticate alone, so calls, caches, lenders and parity work as before. |

Only the last was built. It takes 0.4% more bytes, and 46 more in a record for each segment. `BenchmarkChunks` took about 2.4 ms of processor time to seal and sign a MiB, and 4 ms to check its signatures, on a busy machine.
Its effect on whole jobs and workloads was not measured. A listing has one byte in place of the signer, so a block that is fetched on its word is checked once the record has come.

A guest who writes can keep the signing secret, and a record's word on who uploaded it is the guest's own. So a segment has a mark that only its writer's devices can make, and only the owner's are cloned to another bucket.
Objects of 0.4 stayed forgeable by their own guests. Whole reads and copies of them are now checked against the ETag, which leaves ranges. The third design would end that too.

## What was tried

These were real processes, with signed chunks, on a loaded machine. Every read was compared byte for byte, and every ETag with its MD5s. None was wrong.

| Trial | Seen |
|---|---|
| Eight objects of 0.4, copied whole and in parts after an upgrade | All 38 read whole. |
| 174 copies among three buckets, one with versions, with odd and shuffled ranges. Holders slept and were killed, and sources were deleted, forgotten and collected. | 13 got 404 for a source that had gone. The 25 objects left were whole after a home was lost. |
| Complete, 80 s after the parts' source and its bucket were deleted and forgotten | Whole |
| Old versions, undo, a new era during an upload; a stuck index, a restore and letting go | Whole, twice. The first run ended just as collection began, so the second waited longer. |
| One holder's disk full, then two; a full quota | Cloned, then carried; 507 at 113%, when a move still worked |
| Conditional PUTs and copies by boto3, with the gateway killed 20 times | 562 got 200, and took effect once. 324 got 412, and had none. |
| rclone with `uplink_mbit` at 1: 70 files of 1 to 2 MiB, and one of 12 | All arrived in 18 minutes, with no error. |
| The same with 77 files of 20 to 210 MiB, stopped after 13 minutes | Three arrived, with no error. rclone took 460 MB, and the gateway 100. |
| Five large objects among 21 homes, minutes after they were written | Whole with 7 laptops asleep. With 14, all got 503. Aborted and deleted uploads were collected. |
| Three lenders in the lab: asleep, killed, damaged, metered, switched off, and with the folder deleted | 10,902 right reads, and 46 `SlowDown` once no sound lender was left |

**A lender never replaced a file that was cut short or deleted**, as readers report only wrong bytes. It now does.

**One film of 66 MiB left blocks in 22 volumes**, not 8, when a holder was paused during its upload. That counts attempts that lost, and its cause was not looked for.
