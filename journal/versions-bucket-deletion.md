Packages: index, object. Release: 0.3. Status: current.

# Deleting a bucket atomically

**Problem.** DeleteBucket marked the bucket, looked again, and took the mark back if it found an object. A PUT that met the mark undid itself with a tombstone,
which could outrank another device's acknowledged PUT: 10 losses in 452 rounds, with no fault. An overwrite outlived its bucket in 20 of 20 tries, and a
device that died between the two steps left a full bucket absent.

Whether a racing write or the deletion wins is a consensus problem, and the deleting device may die while only guests are there to settle it.

| Option | Verdict |
|---|---|
| A write revives the bucket | A client could see 204, then 404, and then the bucket again. |
| Every seat must agree that it is empty | No deletion while one of three homes sleeps. |
| Decide it in a seat change | Sound, but each deletion stops the writes of the whole partition, and the seats' rules grow. |
| A fence in the seats' memory, settled by the next epoch | Built, in `9f6bd47`. Unsound: see below. |
| **A closing policy, and a verdict that any writer may propose** | Chosen, in `3d7cd48`. |

## Why the fence failed

Seats that found the bucket empty stopped serving it, and ended their epoch if the deletion did not follow within 2 s. The next epoch would either have the deletion or
never get it. It took four rounds, and lost nothing in 1,147 rounds of the race above. But a seat may carry into a new epoch a write that nobody acknowledged. A deletion
that lay on one seat could thus surface after later writes. Dropping or hiding it as the epoch begins only moved the question, since the seat cannot tell whether
the deletion was chosen.

The lesson: in this index any record may spread at any time. A protocol is safe only if it is safe under that. The verdict is: a closing that comes late can only be
kept, and the policy that deletes is written only after the verdict has been chosen.

## Details that were wrong at first

- **The deleting policy takes no ballot.** With a fresh one, a slow device could write "deleted" over a creation that others had already read. Its version is the closing's plus one in the tie.
- **Lives are told apart by a floor under the counters**, not by a number in each record. Listings and digests then need no new field.
- **The key that follows a deletion is derived from the closing**, or two rival creations would list different ones.
- **The catalog has an entry for each life.** With one entry, a late removal hid the next bucket of that name.
- **A guest may propose only 32 times**, or it could keep the owner from settling the closing, and so from revoking it.

The race above now lost nothing in 644 rounds, and no overwrite outlived its bucket in 20. A deletion takes about ten rounds.

The simulator and `TestBucketsAreMadeAndDeletedAtomically` check whole-bucket histories. The first checker let a failed write take effect anywhere within the span of the
next one, and so accepted the very fault that it was for. The model now remembers when the latest acknowledged write began.

## Guests who may only read

Such a guest could not propose, and so got 503 after a deletion that was cut off, until a writer came.

| Option | Verdict |
|---|---|
| Answer whatever is true under both outcomes | Not built. A live record may have been acknowledged before the closing, or may be about to be deleted, and no read can tell. |
| Let readers propose freely | A lying reader could overturn a deletion, or delete a bucket that was kept. |
| Readers propose only "keep", and learn "deleted" by asking whether a majority holds it with no higher promise | Built, in `e6f669b`. Unsound: promises end with their epoch, and a higher "keep" came back with a former seat. |
| A promise names its outcome, and a seat promises a reader only the one that it holds | Kept. "Deleted" carries the owner's signature, and a verdict counts as chosen only in its own epoch. |

The third made the same mistake as the fence: any record may spread at any time.

## ListBuckets

It gives 503 if any one of the member's buckets cannot be reached. Listing that one anyway could show a bucket that was deleted or never made, and leaving it out could make a sync tool think it gone.
So it still refuses, and now names the bucket.
