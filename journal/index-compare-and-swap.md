Packages: index. Release: 0.5. Status: current.

# Compare-and-swap on one name

## The problem

`If-Match` and `If-None-Match` got 501, so OpenTofu's lock file and delta-rs did not work. Meanwhile Paxos's proposer loop was written four times, for names that were
"guarded" by their bits, and a copy of an object onto itself had a protocol of its own: fences, notices and lifted stamps.

## The options

A first model had each conditional write set a bar in memory for its whole epoch. Any write that was barred, or whose epoch ended, went on under a new stamp, and got 503 if it found a newer record.
That is safe. Reading it beside the code showed four costs, and each changed the design.

| Cost of the first design | What was built |
|---|---|
| A plain write that follows the seats needs a bar and a second stamp, and gets 503 on a busy key. | It keeps its stamp, as before. A stored conditional record is itself a bar, so it needs no epoch. A bucket with only plain writes behaves as it did. |
| Each conditional write leaves a bar in memory, so 32,768 of them end the epoch. | The bar leaves memory once its record is on disk. |
| Of writers that race, most get 503, and an SDK's retry then gets 412 for its own write. | A record has a trail of its last 16 ancestors, so a writer learns what happened. A retry also searches the history. |
| A write is made from a record that only a minority has, so that record can be missing from the history, and is never checked for forgery. | The record is written back first. Only a writer's own is repeated in place. |

`lab/swapmodel` has the rules as built. No answer is wrong in 200,000 histories, with 276,676 conditional writes stored and 216,495 refused. Each of 11 removed rules gives one within 2,100.

## Wrong guesses

- **That the current record alone could be the bar.** A failed plain write above it, on one seat, hides it, and that seat then acknowledges a lower write. So kept records count too.
- **That a higher plain record can stand for a write-back,** as it does for a plain one. A conditional record may have been dropped with its epoch, and another have taken its place.
- **That random waits would settle rivals.** Eight gateways that kept copying an object onto itself starved one plain PUT for 20 s. Seats now serve a name's updates oldest first.

| Writers that each raise a counter once | Random waits | The queue |
|---|---|---|
| 8 gateways | 10.9 round trips for each write | 1.8 to 2.3 |
| 32 on one gateway | 8 of them failed | 1.1 to 1.8, and none failed |
| 4 on each of 8 gateways | 14 failed | 1.2 to 1.7, and none failed in 60 runs |

Unless it says otherwise, those are one run and five of `TestWritersThatRaceEachRaiseACounterOnce`, with five seats and round trips of 75 to 225 ms. The limit is one round trip, as the next writer must see the last record.

- **That a seat can hold a request for free.** With the first queue, the last row took 3.4 round trips, and failed now and then. Gateways took the wait for a slow network, and so asked only a bare majority.
  Each seat then had another queue. A reply now says that it has waited.
- **That the history always shows which records were passed over.** The model's first check said so, and seed 6050 refuted it. A writer had repeated its record, the first copy lay on one seat,
  and that seat left before the others copied it. A refused rival below it then looks like an earlier version. The trail would show the truth, but seats do not check trails, and a thief could hide any version behind one.
  For a while the check allowed that case. [It no longer does](#a-repeat-keeps-its-parent).

## A repeat keeps its parent

| Option | Why not |
|---|---|
| Readers trust the trail where a parent is missing | A thief can name a parent that never was, and so hide any version. |
| Each seat signs its record's parent with its promise | Every promise grows, and one lying seat could then help a thief hide a write that all the others have. |
| Seats keep a record that they bar | The first copy can still miss them, and kept conditional records are bars themselves. |
| The rival gets 503 instead of 412 | The history would still show a write that nobody could have read. |

So a repeat names its first copy's parent, and shows the tickets of its earlier copies. Each must have been given while the seats held nothing above the one before. It costs only repeats anything.
They are all of one epoch, since an exact start leaves the first copy on every seat or none. The history now shows such a write once, where it showed it twice.

## The two gaps in the exact start

[An epoch's exact start](index-exact-start.md) had two gaps. Both can break compare-and-swap.

| Gap | Effect | Now |
|---|---|---|
| No seat has the start, all restart, and one disk goes back to before its install | A refused write can surface. | Closed by [a mark on each disk](index-exact-start.md#a-mark-for-each-install). |
| A lying proposer leaves a write out | Two writes can replace one version. | Unchanged. It loses a plain write just as well, and [collusion](../docs/contributors/collusion.md) lists it. |

## A retry that cannot be traced

A search for a retry's first attempt used to end in the refusal when it ran out: for a guest at once, and for an owner after 20 minutes or 4,096 writes. So a write that had taken effect could get 412. It now gets 409.

The index only marks such a refusal, and the object layer changes the answer. An edit also ends for reasons of its own, such as a reservation that has lapsed, and a guest's retried plain write to a bucket with versions must go on from those.
The price is that a guest's retry gets 409 on any key that a plain write has touched, even if it is rightly refused. An owner's search reads on through 64 older writes, so that a quiet key still gives 412.

In one run on real processes, six writers appended to one key with `If-Match` beside three readers, and two of three gateways were killed ten times in all. Each of 353 writes that got 200 took effect once, and none of 1,263 that got 412.
None of 2,610 reads was stale. A DeleteObjects of 1,000 keys, half with ETags, left just the 100 whose ETag was wrong, while two of five hosts were killed and restarted. The logs do not show whether the seats changed during it.

## What it costs

A conditional write takes two rounds, and so does a refusal, whose second lifts the bar. Each ancestor in a trail takes 21 to 29 bytes.
A conditional write that races a plain one gets 503 if it cannot tell whether it came first. That now includes a copy onto itself, which used to lose silently.
