Packages: bucket. Release: 0.5. Status: current.

# One way through a whole bucket

**The problem.** There were three: the changes in parts, a follower of all records, and the look before DeleteBucket. The first two kept every name in memory, 550 MB for a million. `status` listed every key, and gave up at about 250,000.

## Options

| Option | Result |
|---|---|
| Keep the follower, with its two trees in a B+tree on disk | Not built. Names arrive in the order of their hashes, so each would cost a page. It also leaves three ways. |
| Keep no stamps, and replace a whole range when its digest changes | Not built. A snapshot that is made afresh must say what it holds of each name that has changed meanwhile. |
| **Scan ranges. Keep their stamps in a temporary file, and sort the entries into runs in others.** | The runs are those of snapshots, so a listing lays them over the seats' snapshot or over nothing. |

The same call serves DeleteBucket, where seats leave out tombstones, and `status`, since any range of hashed names is an even sample.
Exact totals in the snapshot's head would have been better for `status`, but each overwrite would then need its old size, and so a page from the seats.

**What got worse.** A follower used to get just the latest writes, in one round. Now it gets a dozen entries for each change, and takes a round for each level. It is used only while there is no snapshot, or the owner is away.
The estimate of a bucket's bytes is poor if a few objects hold most of them, so `status` no longer says for certain that such a member's quota is full.

**What failed.** At first two seats that agreed on a range settled it. With one that had missed a write and one that hid its changes, a fresh listing lacked that write, though the third seat showed it. The parts of a backlog had to add up, which caught this.
Now a round waits a moment for seats that agree, and a name of which any seat shows a higher stamp is read.

## Figures

[The figures](listings-one-scan.md#five-million-keys) are of five million keys. A first LIST takes four calls in a row and about 300 KB, so its roofline there is about 0.3 s. It took 0.4 to 0.6 s, and 1.1 s for an owner who found 5,000 changes.
That a guest's 100 keys cost so little is the gain of [the owner's sorting](listings-owner-only.md), which had not been measured at this size. The scan's own gains are these:

| | 0.4, with a million keys | Now, with five million |
|---|---|---|
| Reading every record | 113 s and 550 MB | 306 s and 111 MB, on cores that other work had filled. Three uplinks need about 110 s. |
| `status` | Gave up after 41 s | 2 s |

The first run seemed to measure guests, and did not: `keyroute-lab up` gave every gateway to one member. It now has `--members`.

## Figures as the manual once gave them

Only "Five million keys" was measured on 0.5. The rest is from before 0.4, with four cores of an AMD EPYC for each lab.

### Five million keys

Measured on 0.5, once. `keyroute-lab up --full-store --records 0 --preload --members` held three laptops and three gateways on four cores, with the lines of `million-objects` but round trips of 20 to 70 ms, and a bucket with five million `planted` keys.
Disks were in memory. boto3 asked for 1,000 names.

| Request | Time | The gateway's peak memory |
|---|---|---|
| A guest's first LIST, after another wrote 100 keys with the owner away | 0.55 s | 38 MB |
| The owner's first, on returning | 0.38 s | 38 MB |
| The guest's, after 5,000 more with the owner away; the next | 0.63 s; 0.22 s | 47 MB |
| The owner's first then | 1.09 s | 46 MB |
| `status`, by the owner; by a guest | 1.9 s; 2.2 s | 43 MB |
| The owner's first LIST once every pack is lost, in an earlier run on busy cores | 306 s, with six 503s | 111 MB |

The aims are 1 s and 100 MB for a LIST, and 5 s for `status`. Two of the owner's LISTs **miss** them. After that loss, the seats had a new snapshot when they were looked at 19 minutes later.
