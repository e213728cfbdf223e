Packages: index, object. Release: 0.1. Status: current.

# Security review

A model that had written none of the code read it against [the threat model](../docs/security.md), asking above all how one
admitted key or a plain bug could lose, roll back or expose acknowledged data. Each finding below got a test that failed
before its fix, except where it says otherwise.

## Fixed

| Finding | Who | Test | Commit |
|---|---|---|---|
| A LIST round that failed threw away entries that the index passes only once. That gateway then listed deleted objects and missed new ones for good. The witness met it too. | a plain bug | `TestAListingThatFailedHalfWayLosesNothing` | 5817600 |
| Any device of the owner could sign records, a donated laptop included. It could delete its keeper's data, or add a grant, for which the owner's next change of policy would have wrapped the keys. | one host | `TestADevicesKeyAloneWritesNothing` | 0a11798 |
| Checking a record needed the roster. Once that forgot a device (a dropped admission, a 257th claim), no host could copy the partition, other members' buckets included. | one member, or nobody | `TestRecordsOfAForgottenDeviceAreStillCopied` | 0a11798 |
| One seal with the highest round could never be passed, even after an expulsion. | one seat | `TestLyingProposerCannotUseUpTheBallots` | 9e04296 |
| Others could store their own bytes under a block's name. The true third copy was then refused, and lists looked complete. | one host or member | `TestOnlyItsWriterCanUseABlocksName` | 827c037 |
| An overwrite that met the mark of a bucket's deletion undid itself with a tombstone, and took the acknowledged version with it. | a race | `TestAnOverwriteThatMeetsADeletedBucketKeepsTheKey` | 5817600 |
| A record that did not open stopped every listing and could not be overwritten. One filed under another hash hid a name for good. | a grantee; for listings, also a seat | four in `internal/object/hostile_test.go` | 5817600 |
| A write-back was checked by version, so a former writer could put other bytes at that version on a lagging seat. | a grantee | `TestWriteBackIsOfTheBytesThatASeatHolds` | 0a11798 |
| Presence could be made to call a host asleep beyond its power to refute. | one host | `TestEverySleepThatIsBelievedCanBeRefuted` | 728fa41 |
| A record of 1 MB decoded to 128 MB before any check. One could also name 120,000 uploads (a limit; no failing test first). | one member | `TestDecodeRefusesLongLists` | 0b0789a, 0a11798 |

### Choices

- **Records are signed by the member, not the device.** The other way was to have the roster say which devices were never
  hosts. That fixes the laptop but not the forgotten device. With the member's key a record checks by itself, the format is
  unchanged, and `Claimants` went from the roster. Revocation moved from the signer to the sender.
- **An entry that does not open is read again, not skipped.** Entries in a listing are unsigned, so skipping would have let one
  seat hide objects from a client that prunes by listing. Only a signed record from a guest counts as a deletion.
- **Ballots have a ceiling that rises with time.** A bound on each step looks enough, but a liar repeats it and leaves seats so
  far apart that no ballot suits a majority. Presence had exactly that bound, and that was its fault.
- **An upload's id gives up 64 random bits** to name its writer. Two uploads of one device would have to share the other 64, a
  partition and a volume, and the second would then be refused.

## Not fixed

These come from reading. The threat model has those that an attacker can use.

- **A false rescue.** Any *t* keys that were ever members' could reset a partition, and collection then deleted its blocks.
  8c8dc69 narrowed that, with tests: only present members count, and a rescued partition is never collected. *t* present members
  can still take a partition's records, which hold the content keys, so the aim that even *t* members cannot switch the store off
  is missed. Having live seats refuse a rescue would split a partition when lost laptops return, and gateways would still believe it.
- No quota on records, nor on copies between hosts. A quota on records must be one that all seats agree on, or they diverge.
- The new checks on a proposer hold as far as they go. It can still name only two or three seats, or report a promise so high
  that honest proposers are refused for as long as it answers.
- 256 S3 requests can hold about 512 MB, but only for the holder of a key. A stale seat shows a revoked member only ciphertext.
- If the last fsync of a bbolt commit fails, the file may hold a transaction that the digest in memory lacks until a restart.

## Looked for and not found

- **Nonce reuse.** Content keys are drawn for each attempt. A record's nonce covers a fresh random version, and a retry resends
  the same bytes. Sessions stop at the end of their counter.
- **Swapped or cut data.** The gateway authenticates chunks again as it decrypts, and counts bytes against the sealed size.
- **Replay.** Every method that may ride in a first handshake message is harmless twice. Receipts carry the asker's nonce.
- **Deletion by one key.** Dropping takes three fresh receipts and proofs; collection takes every seat, twice; verdicts delete nothing.
- **S3.** Unsigned `x-amz-` headers are refused, a copy's source is checked against the key's limit, comparisons take constant
  time, and nothing commits before the last chunk's signature.
- **Control API, files and logs.** Loopback, a host check and a bearer token; every mode in the source is 0600 or 0700; no log call takes a secret.

## Against what the code relies on

| Source | Result |
|---|---|
| flynn/noise's source | It rolls back after a failed decryption but not after a failed exchange, so a Response of zeros spoilt an attempt. Fixed in 62d99da. |
| bbolt's README | A power cut can tear a new file. One of a page or two stopped the host for good. Fixed in bd4b1e1. Slices are copied out of transactions, and no cursor deletes. |
| fsync | The directory above `index` was not synced. Fixed in 9e04296, with no test. Blocks sync file and directory before a receipt, and remove a new file whose sync failed. |
| SigV4 | Parameters are sorted before encoding, not after. That differs only for names that need escaping, and only ever refuses. Left. |
| RFC 4787, RFC 5128 | No mismatch: nothing relies on hairpinning, kept ports or mappings over 26 s, and a private endpoint must prove its key. Only RFC 4787's first page could be opened, so this is from memory. |

## Tools

- `scripts/fuzz`: 21 fuzzers, 20 s each with two workers, no failure. The index's handlers had none; the new one ran 931 inputs in 25 s.
- govulncheck built, but its database was out of reach. It has not been run.
- `go test -race -short ./mesh/... ./internal/...`: one race, in a test's own counters. Fixed.

## Changes to what fault tests see

| Change | As strict as before? |
|---|---|
| A block's volume in the control API (ba79db5) | Yes for durability, and stricter: a leftover in another volume no longer counts as a copy. Repair of such leftovers is no longer flagged, and docs/contributors/repair.md admits it. |
| `TestBrowser` (c843e4e) | No: it came to match a fixed heading. It reads the answer again (8d1ba19), and allows for a sleeper's missing copy. |
| Repeatable line tests (c176e9a, 075f6c6, e2f3a5d) | The loosened limits are back at their earlier values or tighter. The slow peer's "no drops" had gone; restored, and it passes. `TestRepair` now bounds p99 where its first version bounded p50. |
| Evenly spaced loss for the household (e1f3142) | No: it also took the loss off Keyroute's own flow. The first case passes today (household 9.5 of 10.9 Mbit/s), and is back beside the new one. |
| Repair at 20 ms of jitter need fill 30% | A new test, so nothing was loosened. The limit was fitted to the result: it guards against the old 9%, and promises little. |
| The witness: a block's path, growth's invitation | Yes. Neither touches a check. |
| The witness: a copy's ETag (8cec956) | Yes for bytes, size and order. It allows either ETag for any copy, also inside a bucket. |
| The lowest-key control, moved from 60 hosts of degree 8 to 120 of degree 6 | Not by itself: it no longer ran in the mesh of the tests that it vouches for. It now runs the real design in its own mesh too, and that passes. |
