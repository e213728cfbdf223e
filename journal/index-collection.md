Packages: index. Release: 0.1. Status: current.

# Garbage is what every seat has no use for

## Problem

The starting design deleted blocks of an expired generation that an epoch's decided state did not name. Two cases break that.

- A copy reads its source, the source is deleted, and the blocks, written a year ago, are unnamed until the copy commits.
  Checking two generations' states is not enough either: a chain of copies can dodge every snapshot.
- A write reached one seat and was never acknowledged. Its blocks are collected. The seat later brings it back as the
  highest version, and it hides a good object.

## Options for the first

| Option | Why not |
|---|---|
| The copy pins its source first | Another write round for each copy, and slow readers are not covered. |
| Collection marks the upload on a majority, and commits check the mark | Every query becomes a write, and a mark on a minority blocks a valid copy. |
| A new seat vouches for nothing until it has sat a whole generation | Most partitions move a seat every night, so little would be collected. |
| A record that loses notes its uploads as released | Chosen. |

A note is an ordinary item in a reserved bucket, so digests, copies and catch-up carry it with no code of their own. A record that
arrives and loses is noted too: otherwise a proposer that has the deletion but never had the source passes on neither.

## The second

A majority's word is not enough, so all seats of one epoch must agree. A host that takes a seat mirrors the merged state, and drops
what it alone had. Sitting seats only merge, so no proposer can make them forget. While a sleeper keeps its seat, as with three homes,
collection waits; after three generations that seat is dropped.

Tombstones are kept. Collecting them needs a floor under all counters, to save a few hundred bytes for each deleted name.
