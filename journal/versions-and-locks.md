Packages: index, object. Release: 0.5. Status: current.

# Versions live behind a head, and seats guard only locks

S3 versioning had to leave GET at one round and PUT at two, list versions in order though hosts cannot read names, and survive everything that objects survive. Locks had to hold against a gateway with the member's key.

## Where old versions live

Only the last design was built. The others' rounds are counted on paper.

| Design | A PUT's rounds | Why it lost |
|---|---|---|
| Versions are the seats' kept items | 2 | Kept items are in no listing, count against another quota, expire, and include failed writes. Each would need an exception. And a loser is kept only by seats that had both records, which need not be a majority. |
| Seats file each record under two names | 2 | It doubles the index for keys that are written once. Deleting the newest, and the null version, still need a compare-and-swap over two names. |
| The gateway files the old version, and then swaps the head | 5 | Slow, and a rival write between the steps starts it again. |
| **The new head carries the old version, which is filed afterwards** | **2** | |

So versions share no storage with history, which was the first guess. They share its effect: a version is a live record, and deleting it makes a kept item like any other.

The costs: an overwrite is two writes at the seats. A head keeps its last change until the next write. Writers of one key take turns. A marker is a live record, so a listing reads past the markers of a deleted folder; as a tombstone it would have expired.

## What "retain until" means

Generations go by no date, but run slow wherever laptops sleep. A lock that ended only by generations would refuse deletes for months after its date, which backup programs take for a fault.
So seats go by the slowest clock in a ticket. The median is not enough: with two fast clocks among five seats, a thief picks those two and one more.
Generations still guard the bytes, as a record under compliance stays in the past until they have added up.

That choice was later reversed. It let a majority of fast clocks end a lock, and laptops share their time servers, so their clocks do not fail apart.

| A lock ends by | Every clock is fast | Every laptop sleeps at night |
|---|---|---|
| The slowest clock in a ticket | Ends at once | Ends at its date |
| That, and whole generations | Holds | Lasts half as long again. A lock of two seconds lasts two days, even with all awake. |
| A clock on each laptop that skips jumps, and catches up from its peers | Holds, unless the jump comes while all are off | Ends at its date if they only slept. It needs gossip that withstands liars, and was not built. |
| **The slowest clock, and the partition's uptime to the millisecond** | Holds | Lasts half as long again |

Time with every laptop off is known only from clocks, so no design gives both. A refusal can be tried again, and an early end cannot be taken back after a month.

The year's limit is for compliance alone. The owner can end any other lock, so those hold no quota, and clients ask for governance until dates far ahead.

## What the checks found

The comparison with the model passed from its first run: 120 seeds, 41,951 answered requests, 269 writes with no answer, 2,282 epochs. To learn whether that meant anything, ten rules were broken in turn.

| Broken rule | Caught by |
|---|---|
| A displaced version is carried; a change stays until it is filed; markers hide folders | each of 4 seeds |
| The next version is not one whose deletion is unfiled | 1 of 4 seeds |
| A filing reads the head again | no seed, but a scripted test |
| Promises name locks; the slowest clock counts; a lock outlasts the floor; the past keeps it; a write from before versioning does not resume | a scripted test each |

In a later series 186 runs passed, and the search for an order of one more did not end in 22 minutes. Its history was not saved, so it stays undecided. Twenty more runs of that seed passed, but a seed does not fix the interleaving.
The search tried each unanswered write in every place, and learnt the order of two writes only from a much later listing. It now drops the writes that left no version, and rules orders out by those listings at once.
Its longest search fell from over 300,000 steps in 60 runs to 2,753 in 53, and it fails with the history if it cannot end.

A copy onto itself demanded an unchanged stamp. With over 5,000 parts it must first have the old version filed, which changes the stamp, so it refused itself. It now compares the version.

## Deletions that came undone

A head with no version left is a tombstone, and expired after 30 generations. If its deletions had not been filed, the versions were back. That was known for a delete that got 503.
It also befell acknowledged requests: a PUT under suspension does not wait for the old `null` version's deletion.

| Option | Why not |
|---|---|
| The head stays live until its changes are filed | One more write for each last delete, and listings, DeleteBucket and undo would each need a case for it |
| A flag that keeps a tombstone until a later write clears it | The same write, and a thief's tombstones would never expire |
| A version with no head counts as deleted | The next PUT would bring it back |
| **The tombstone and the records name each other, and seats keep it while one lives** | Chosen. Hosts learn which records are of one key, as they could from their timing. |

The first test of `hidden-lock` failed. If the thief's tombstone arrives just before the lock, the locked record looks like a failed write, and undo passed over it. The bytes were kept, and nothing could reach them.
Undo now takes a record that was under compliance at its time, whatever follows it.

## Writes that store no bytes

Deletes of absent keys had filled disks of 100 MB. They were bounded, but at several times a bound that was never under 16 MiB. That floor now yields to the disk, and such deletes get none of the room that is meant for real ones.
One access key, on three disks of 100 MB, with keys of 1,000 bytes:

| It writes | Refused after | Records on each disk |
|---|---|---|
| Deletes of many absent keys | 872 | 1.2 MB |
| Deletes of one absent key, or markers on many keys | about 3,000 | 4.3 MB |
| Markers on one key | 2,108 | 7.4 MB |
| Empty versions of one key | 807 | 6.4 MB |
