Packages: index, repair, roster, block, rpc. Release: 0.7. Status: current.

# Fuzzing the rebuilt formats, and a second reading of the plainer code

No fuzzer had run since the index's file, bodies, stripes, places and groups were rebuilt. **Nothing was found**, but the runs were
short. The reading was a model's, which had written none of the code.

## Fuzzers

Each had one worker on one core. All 24 that existed passed at fbeac1bb, with 15 to 150 s each. Three are slow: `FuzzRequests` got 347
inputs, `FuzzHandlers` 2,233 and `FuzzPeer` 45,969. The others got 35,000 to 714,000.

They did not reach the new formats. `FuzzStatements` cannot get a changed motion carried, as its ballots then name another ID. The two
fuzzers of calls did not know the methods of level 4. So these were added or widened, and passed too:

| Fuzzer | Holds that | Inputs |
|---|---|---|
| `pages.FuzzDamage` | A spoilt or misplaced page gives the true entries, or an error | 365,963 |
| `store.FuzzDamage` | With spoilt rows or bodies, a partition is whole or cannot vote | 1,601 |
| `stripe.FuzzManifest` | A manifest that passes has sizes that add up | 164,153 |
| `statement.FuzzPlaces` | Places read back the same | 218,452 |
| `ledger.FuzzMotions` | Whatever motion everybody signs, a new node gets the same members, managers and placement | 416,149, most of them invalid |
| `index.FuzzHandlers`, with endorsements, hails and `Holds` | The seat stays | 1,393 |
| `repair.FuzzRequests`, with rows, spares, proofs and relief | The block stays | 308 |

The first two fail on their first inputs if the check of a page or of a body is taken out. They do not forge checksums, so they show
nothing about a file that somebody has crafted.

**A wrong guess.** The first fuzzer of pages took one offset into the file. Go changes a number by small steps, so it stayed near its
first places, and kept 24 inputs as new. With a page's number and an offset in that, it kept 186.

## The second reading

| Change | Finding |
|---|---|
| The split of `makePlan` | The same plan. `keepOwn` is the negation of the old filter, and the offerers are still told after the lock is released. |
| `syncAndClose`, and the other rewrites of `cmp.Or` | Every Close and removal still runs. A failed write skips its syncs, and still marks the shard and spoils the journal's entry. |
| `statefile` | Each caller does what it did with an absent or damaged file, but for [the two fixes](bug-unseen-called-safe.md). |
| [The changed tests](changed-tests-0.7-plain.md) | As strict as before. All 149 guards' tests still fail without their guards. |

**Can the index keep "may be switched off" at Unknown for good?** Only while a partition rests on removed laptops and too few others are
awake for a hearing. Otherwise the check ends after a minute. The answer then speaks of blocks, although it is the index that is in doubt.

## Discarded errors of `record.Decode`

None of the 27 was changed. Each decodes one of these:

- A body from a peer, which `record.Verify` has passed or is about to see.
- A body from the store. It was verified on its way in, and a checksum is checked at each read. Rot fails the transaction, so it never
  reaches `Decode`. The first format had no checksums, and its migration drops a body that does not decode.
- No body, where the zero record is the right answer. The last of the 27 is in the simulator.

That leaves a bit which flips in memory between the signature's check and the checksum. The sweep never drops such a record. But its host
would overlook the record's lock or kin, and would not count its uploads. That is one faulty seat, and was not played.

## Duplicates

Outside tests, 139 pairs have a side that was added since 0.6. Most are imports, constants and fields. One was the same logic, and is now
`rpc.Typed.CallAll`. Those that remain are a few lines of idiom, such as a check of whether a channel is closed.
