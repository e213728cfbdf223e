Packages: object. Release: 0.1. Status: current.

# A read costs one index call, even on a cold gateway

## Problem

`evening-peak` has 400 gateways and 91 shared buckets: 36,400 pairs, each of which starts cold. The obvious
design looks a bucket's name up in a catalog, then fetches its keys, then reads the record: three routed round
trips out of a 1.1 s deadline. It also puts several quorums behind one request, which is how Garage loses 45% of
its PUTs with 3 of 10 nodes paused. Caching the first two lets a gateway write into a bucket that another has
deleted, or seal under a key that was rotated away.

## Options

These were counted, not timed.

| Design | Index calls, cold GET | Warm GET | Quorums a request needs | Stale bucket state |
|---|---|---|---|---|
| Catalog, then policy, then record | 3 in a row | 3 side by side | 2 | none |
| The same, cached for a while | 3 in a row | 1 | 1 to 2 | until the cache expires, by a clock |
| Id and keys derived from the name; replies name the policy's version | 1 | 1 | 1 | none |

## Choice

The third. The owner derives the bucket's id and all its keys. The policy lives in the bucket's own partition,
and each seat adds its version to every reply, so the quorum that answers a read also proves the cached policy
current. A live record implies that its bucket exists, so only a 404 or a write ever needs the policy itself.

## What it costs

- A bucket deleted and made again has the same id. It was empty, so only tombstones carry over, and its key rotates if it had been shared.
- Another member's bucket cannot be derived from a name. An alias that could later mean something else would
  need a second quorum on every request, so shared buckets have names of a reserved form that end in part of their id.

## First ideas that were wrong

- Numbering key rotations 1, 2, 3. Two devices that revoke two members at once would hand the
  same key to each other's victim. Key ids are random.
- Reading the old version only "while the bytes flow". That is linearizable, but a DELETE of the old object during an
  hour's upload would win half the time, and the acknowledged upload would vanish. An upload that took over 2 s reads the version again.
- Naming blocks by their hashes. A 2 GB object then has a 64 KB record, fetched for each range.
  Blocks are named by upload and number, and the chunks' tags give the reader the same assurance.
- Starting a small PUT from a generation seen in the last five minutes, to save a round trip (`c0634a5`). With time
  compressed so that a generation lasted under a minute, 215 of about 7,000 writes were refused as expired. A laptop that
  is suspended for two days would have met the same. It is now three seconds, which still covers a run of small writes.
