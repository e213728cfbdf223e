Packages: index. Release: 0.5. Status: current.

# A hot bucket at its full rate

**The problem.** `hot-index` offers one bucket 2,320 HEADs, 80 LISTs and 100 PUTs a second, while the busiest lids close. [It scored 2%](index-spinning-disks.md#where-it-stands), and nobody had traced why. The aim is 99.7%, and is **missed**.

**The roofline.** Eleven seats have about 27 MB/s of uplink between them, and a core each. A record for each read, a new entry for each gateway and a page for each listing come to about 3 MB/s. So the cost is in calls, and in work that is repeated.

## In the simulator

`go test ./lab/indexsim -run ScaleHotBucket -scale -v` runs the real gateways and seats on a virtual clock, with uplinks and a guessed processor time for each message. The bucket is small, and lids close at random. One run of 40 s each:

| On time | HEAD | LIST | PUT | Busiest core | Replies to `index.since` |
|---|---|---|---|---|---|
| Before | 59.8% | 30.1% | 56.9% | Full. The seats never changed. | 5.3 MB/s in another run |
| Reads share rounds | 100% | 100% | 100% | 59% | 4.0 MB/s |
| Seats also send only the changes that a gateway lacks | 100% | 100% | 100% | 61% | 1.0 MB/s |

Sharing costs a hot bucket's reads half a round trip. With four times the rate for 10 s, HEADs stayed 99.96% on time, and LISTs were late until about 7 s after it.
With 300 gateways and 19 seats, few reads share a round, and a change of seats stalled all for 3 to 6 s. That was before only the nearest seats sent the new chain, and was not played again.

**The wrong guess** was that this settled it. The simulator charges by the message, and real seats spent their time on what was in them.

## On real processes

The question for a machine with 32 cores was what limits the real thing. All runs had `--full-store --records 3000 --disks --no-audit`, and no reply was wrong.
The first two rows are three runs each in turn, shortened to 70 s, on a quiet machine. The others are one each, on one that at times lost a quarter of its processors to other tenants.

| Each adds to the last | On time | What was then in the way |
|---|---|---|
| Before | 0.5 (invalid), 1.5, 1.4% | |
| The two changes above | 12.9, 26.6, 25.1% | Listings took 43% of a seat's processor, reading the same records for every gateway. Each LIST read every write in flight from a quorum, and wrote it back. Calls to slow seats were repeated after a fixed 150 ms. |
| Seats remember changes and entries. A name is trusted by its hash, and read only if the page comes to it. Repeats wait two round trips. | 39.8% | A change of seats stopped reads for 3 s, as seats that had merged a straggling write refused everything. Then every round that had waited asked all seats again. |
| Seats answer for the names that no merge has touched. Rounds leave more seldom while none is answered. A freeze waits 500 ms for late seats. | 77.7% (invalid) | See below. Without the last 8 s, one request failed. |

Two more changes followed: overlapping LISTs always share their calls, and a proposer gathers from all seats at once. Six gathers in a row had taken 2 s on spinning disks. In the simulator that one gained nothing: the slowest PUT took 1.91 s before, and 1.95 after.

## What is left

- The busiest laptops are the seats, so the workload closes one every 5 to 7 s. The bench has two standbys, and no copy of 200,000 records keeps that pace. The epoch shrank from 11 seats to 5, and stopped 92 s in.
- Each change held writes for 4 to 5 s, and LISTs were late for up to 10 s after it. Every gateway then lacks the same 500 entries.
- Past capacity, listings are late and not refused. A guest that has waited too long still reads the whole bucket.
- The seats' signatures are 16% of a seat's processor time. Keys that pairs of seats share would be cheaper, but a gateway could not tell which seat had spoilt its ticket. Not built.

## A write that was read, and then left the history

A storm in the simulator failed once during this work. A reader had written a failed write back, and seats with a higher record had agreed without keeping it. That is the likely cause, as its only holder seems to have left just then.
A scripted test and `lab/swapmodel` both showed that fault. Such a seat now files the record in the past first.

## An album's LIST

It took a round, then a run's root, and then its leaves, with a second round for the fingerprints beside those. Every seat sent the changes.
Now three seats send the changes and their entries, the others send hashes, and the first leaves come with the root. That is two round trips for three. One would need seats to guess which pages a gateway lacks.
