Packages: block. Release: 0.7. Status: current.

# Small jobs and seeks

**Problem.** Requests [mostly wait](where-the-time-goes.md), for one step after another. Endorsements had added [a third round](one-liar.md) to each write.

The simulated figures are of whole hosts and gateways on shaped lines: 150 homes, 19 seats, no disks, and most seats behind a relay to each gateway.
Each change was switched off and on within one cooperative. `go test ./internal/gateway -run TestWaits -homes 150 -v` plays the same jobs.
Volumes are drawn at random, and a volume's relays matter as much as any change here, so single runs differ by a fifth.

## A record is endorsed while its block travels

The record names its block's volume, which is known as the block leaves. So the gateway seals it then, and asks the endorsers. They get an outline, with neither the contents nor the writer's signature.
Nothing can take effect before the put, which still follows both receipts, and every check is made as before.

| 60 PUTs of 140 KB, one at a time: the median, ms | | | | |
|---|---|---|---|---|
| After the block | 408 | 387 | 336 | 421 |
| Beside it | 329 | 327 | 357 | 378 |

That is 40 ms on average, of the 60 that the round costs. **These writes still have three rounds in a row:**

| Write | Why |
|---|---|
| A delete, or an empty object | It has no block to wait for. One of a few KB gains only what its block takes beyond the reservation. |
| One that replaces a live object | Its record says until when a client may have fetched the old one. Sealed two seconds early, it could give that client a wrong 304. |
| A conditional, versioned or relayed one | It is decided from what it replaces. |
| One of several blocks, or a part | It takes seconds, and its volumes may still change. Not built. |

To fold the round into the reservation cannot work: the record has its stamp, its time and its parent from a majority's answers. To fold it into the put leaves a seat with a record that nobody will copy.

If the block changes volume, the write takes a new stamp. Under the same one, the gateway's cache could have kept the first body, which names the wrong volume.

## A job's bytes

800 files of 9.2 KB on average, 64 at once, one run each, in this order:

| | Seconds | The member sends, KB a file | Hosts send |
|---|---|---|---|
| Before | 6.4 | 17.5 | 62 |
| Endorsed beside the block | 6.1 | 18.0 | 61 |
| And claims go only to the endorsers; two runs | 5.9, 7.6 | 16.7, 22.7 | 50, 58 |
| **And every put has a courier** | 5.6 | 15.5 | 53 |
| That, and batches wait half a round trip | 6.1 | 14.3 | 69 |
| That, and batches wait a whole one | 6.8 | 13.7 | 60 |
| No courier, and batches wait a whole one | 6.8 | 15.9 | 56 |
| No courier, and no snapshots | 5.4 | 15.7 | 43 |

Dropping the claims gained nothing by itself. The likely cause is that puts then fell below the size that got a courier. So a gateway with 16 writes under way now always takes one.

With [24 seats](even-epochs.md) and the same changes, 940 files took 7.2 s and 16.6 KB each. Ten at once, 400 took 13.3 s and 46 KB each.

**The aim of 13 KB is missed.** Larger batches come near it, but the job then takes longer, as 64 writes no longer fill the line.
Snapshots were left as they are. Putting them off would save a KB or more, but every other device's listing fetches all the changes since the last one.

## Reading ahead along a listing

| A gallery of 60 previews, six at once, s | | | | |
|---|---|---|---|---|
| Before | 1.91 | 2.32 | 2.35 | 1.75 |
| With 2 MiB ahead | 1.31 | 1.69 | 1.91 | 1.23 |

The hosts sent 1% more. A first sketch took any two GETs within 48 names for a gallery, which random reads of an album would often meet. It now takes three neighbours.
A guess is charged to the budget at once, and refunded when it is asked for, so a client that never asks stops it after 4 MiB.

## A seek's first megabyte

A range of over 8 MiB now asks for nothing beyond its first megabyte until that has come. A striped film of 64 MiB among 30 homes, one run each:

| | A seek's first MB: the median of four, ms | Hosts send for a seek that is then left, MB | The whole film, s |
|---|---|---|---|
| Before | 1,171 | 11.9 | 6.4 |
| After | 318 | 1.2 | 7.2 |

So a whole download pays with one pause. The aim of 260 ms is missed.

These runs had a MiB go first. A range from byte 5 then took one more call, for a sliver of the second block, which an older test noticed.
It is now a million bytes, and the lower bound in `TestASeeksFirstMegabyteGoesAlone` changed with it.

## The aws cli

Only a file can widen it.

| Option | |
|---|---|
| Change the member's configuration | It would hold for their other accounts too. |
| A merged copy, made by `keyroute settings` | It goes stale, `aws configure set` writes to it, and it copies secrets. |
| A merged copy for each command | Someone must delete it, so the shell could not `exec` the cli. |
| **A stand-in for the file of credentials** | Chosen. The cli takes settings from that file too, and needs no keys from it. |

The stand-in would replace the default profile's whole `s3` section, so it is left out where there is one. It is also left out for a single file, whose ten parts fill a line already.

With real nodes whose uplinks were set to 25 Mbit/s, and 20 for hosts, the cli 2.36 synced a file of 540 MB and 100 small ones over 64 connections. That took 189 s up and 78 s down, with no error, and the same bytes came back.
Its gain for small files was not timed again. A sketch took 2,000 files from 39 s to 18 and 23.

## Smaller things

- **A third copy** is fetched from the holder that needs no relay. That is only a head start, so a full line still delays nothing. A test shows the choice. The bytes that it spares were not measured.
  Spare copies and repair still take any source, as avoiding relays there overloaded the rest.
- **A restore** synced its files one by one. 3,000 files of 2 KB took 2.9 and 3.4 s that way, and 0.34 and 0.42 s with 32 at once, on a busy virtual disk. That is about 100 s against 13 for 100,000. A whole restore was not timed.
- **[`sick-disk-wait`](bug-sick-disk-wait.md)** stays open. What is left of it is a line that is lost with the disk.

## The record is not stored beside its block

A sketch that sent both at once took a small PUT from 283 to 202 ms, and from 399 to 276 on disks. But a record could then be read whose block never arrives.
To be safe it must be *pending*: a reader who meets it asks the block's holders, and two of them must either have it or promise never to take it.

That was not built, and not modelled:

- If the gateway dies before it has told the seats, and two holders sleep, the name gives 503, and so does every listing that includes it. Today the earlier version is served. So names would be refused more often at night.
- Holders would need a lasting promise to refuse a block, which an old disk forgets. One altered holder must not be able to undo an acknowledged write either.
- Every copy, snapshot, history and collection of records would have a third state to get right.

It would save one round, on writes that are already in time. That is too little for a new way to lose an acknowledged write.
