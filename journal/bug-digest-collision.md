Packages: index. Release: 0.7. Status: current.

# A writer could make two sets of records share a digest

**Fixed** from level 4.

**Cause.** A digest added up 128 bits of SHA-256 for each stamp. Wagner's generalised birthday search finds two sets with one sum from 2^18 pairs of stamps, in about a second.
Seats that hold such sets never notice that they differ. A lying seat could also give another false marks for a snapshot, with no writer's help.

| Design | Verdict |
|---|---|
| A Merkle tree | Listings add changes to a snapshot's digest, so digests must add up. |
| A keyed sum | The liar is a seat, and has the key. A new key for each epoch would have each seat read all its records. |
| LtHash | 2 KB for each digest, and a bucket stores 257. Not built. |
| MuHash | 384 bytes for each, and an inversion to compare. Not built. |
| ristretto255 | Its map takes two square roots, as the next design does on average. It would be one more dependency. |
| **Points of edwards25519, found by trying** | Chosen. The library was already here. Inputs are public, so the time may vary. |

The old sum stays, as the *checksum*. Signed epochs, parked partitions and snapshots from before name their records by it. A start's check for rot needs nothing more.

## Costs

One core of a busy AMD EPYC, with the file in memory: `go test -bench . ./internal/index/record ./internal/index/store`. An old laptop may take three times as long.

| | 0.6 | Now |
|---|---|---|
| One stamp | 0.1 µs | 10.7 µs |
| A record of a copy, in the store | 10 to 13 µs | 25 to 28 µs |
| A lone overwrite among 100,000 records: pages | 10.0 | 12.8 |
| The same: hashing, by adding up its parts | under 1 µs | 53 µs |
| A start with 100,000 records | 144 ms | 127 ms |
| Hashing the records of 0.6, with its rests | | 28 µs each |
| A digest on the wire | about 25 bytes | 34 more |

A whole overwrite took 0.8 ms before and 2.1 ms after, in one run each. Other work on the machine varied more than that, so it shows little.
A copy also checks each record's signature. A laptop with 2.8 million records hashes them in 80 s at this speed, and one with 13 million in six minutes, if its disk keeps up.
That happens once, in the background, as soon as the program first runs. The daily scrub does the same work at a fifth of the pace. None of this ran on a spinning disk.

## What had to be avoided

- **Hashing ranges on demand.** Only 256 slices of a bucket are stored, and a scan of five million keys would have cost each seat over 100 s. Smaller ranges are only ever compared, so they get a plain SHA-256, at 0.2 µs a record.
- **Packing each sum.** To unpack and pack a point takes 10 µs, and a write changes three. A commit now keeps them unpacked until it ends.
- **A new format of the file.** Below level 4, 0.6 must be able to come back. It ignores the new table, and each hash is stored with its checksum, so a stale one shows.
- **Dropping old snapshots.** Every large bucket would have been scanned, and its guests refused while the owner was away. The next head takes its hash from the seats' answers.

**A wrong guess.** I took only starts and parked digests to be compared across the level. Wardens also check the next seats' receipts against the parked digest, so a partition that was parked below the level never started above it. Its test found that.

A laptop that upgrades after the level has risen lacks its hashes for some minutes, and does not propose meanwhile. In a simulation with one such seat among 3, 5 or 12 homes, nothing was refused. Two writes and a change of seats took 4.3 s if it was the first seat, and 2.5 s otherwise.

## What is left

- A digest covers stamps, and not bodies. A writer can give two seats different records under one stamp.
- A snapshot from below level 4 is checked by its checksum until its owner's device has folded one more change.
- A proposer can leave the hash out until the partition's first epoch that has one.

**Tests.** `TestAWriterCannotFindTwoSetsWithOneDigest`, `TestSetsWithOneChecksumDifferFromTheFourthLevel`, `TestTheHashesOfAnEarlierReleasesRecordsAreWorkedOut` and `TestAProposerCannotLeaveTheHashOutOnceAnEpochHasOne`.
Five real laptops and a gateway were also swapped between 0.6 and this program, forth and back, under writes. All 420 objects were listed and read.
