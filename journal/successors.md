Packages: index. Release: 0.5. Status: current.

# Successors: a second index beside a stuck one

## The problem

Rescue forced a stuck partition onto new seats, and ten of the README's known losses came from that ([why it went](rescue-deleted.md)). Its replacement never touches the stuck partition.
Members start an empty index beside it, and each owner copies their records over. A model of that design came first. This entry is about what building the hosts' side changed in it.

## A wrapper, and not a parameter

| Option | Verdict |
|---|---|
| A successor's ID in every call, store key and signature | It would touch nearly every file of the index, and each place that was missed would mix two indexes. |
| Further partition numbers in the one store | Numbers above 1,023 are the shelves of set-aside records, and rivals would need agreement on which they get. |
| **A second server, behind another roster and endpoint** | Built. Votes and receipts already covered the cooperative's hash, so giving the successor's ID as that hash binds them. Only tickets needed a field. |

The tunnel is four methods and not one, so that `rpc` still checks the caller, and refuses a replayed write, before any of the index's code runs.

The price is a second set of everything on each host. On the virtual clock, five homes with all 1,024 partitions lost three homes (one run; the heap is that of the whole test):

| | Laptops | Calls a minute from each, when idle | Heap |
|---|---|---|---|
| Before | 5 | 22 | 17 MB |
| Stuck | 2 | 102 | 16 MB |
| With a successor, which served every partition after 76 s | 2 | 120 | 24 MB |

So most of the cost is the stuck index, which goes on calling its lost seats. We left that, as it is how they are found if they return. With no successor, nothing more is sent or opened.

## Votes that are no motion

The design said "a roster motion". But a motion is final only once it is settled, which takes most homes, and those may be what was lost. Until then it lapses when a voter's device is revoked.
An owner who had restored would then have acknowledged writes in an index that the roster no longer had.

So a vote is a statement of its own, with the whole proposal in it. Its first rule was "*t* who were ever members", which never lapses, but lets expelled members start successors for ever.
The rule now has two parts: present votes put it in force, and a device's leaving for it makes it final. Bounds fill in the successors' order, so a voter who floods the roster pushes out nothing that is in use.

## Where a block names its successor

The design put six bits in the header's partition. That field is part of a block's ID, so every segment of every record would have had to say which index it came from. A generation is already in each header and each record, and is no part of the ID.
A successor therefore begins to count at a high number, and the object layer knows nothing of it.

The first version had only the successor's number there. Two rivals can share a number, and a holder that had heard of only one would have asked it about the other's blocks, and freed them. The generation now has 30 bits of the ID too.
The model had missed this, as it gives each block its exact index.

## Filing

| Option | Verdict |
|---|---|
| Leave the old records where they are | An owner who is away for months depends on the last laptop. And a guest's letting go would free blocks that only those records name. |
| Merge them into the successor's ordinary table, under their old bucket | Only the highest stamp would stay, and that may be a failed write with no blocks. Tombstones would expire, and a stale laptop would then bring the key back. |
| **Kept items, as history has** | Built. They differ only in when they expire, and a record's own generation tells the two kinds apart. |

## What the model changed

The model is now `internal/index/successor/model_test.go`. Three of its rules differ from the design's.

- **A restore reads laptops directly**, and does not wait for filing. So nothing pins a record between the look at its blocks and the copy. Holders instead free nothing of a member's between their leaving and the end of their restore.
  With that rule alone the model lost a block in ten steps: a second device's restore was still under way when the first had ended. It holds because a holder frees only what was garbage at two visits, a day apart. That is an argument from time, like that of release notes.
- **Letting go is by the writer**, since a block does not name its bucket. The design's model had one switch for each partition, and so missed that a guest could free an absent owner's blocks. A silent index is now excused only once the laptops that answer have filed all they have.
  What is left is the limit `guest-lets-go`. The other choice was to free only blocks that a record of the member who lets go is known to have named. Then a partition with no copy left would keep its blocks, and its members' quotas, for ever.
- **A successor that nobody has left for is not asked.** Otherwise *t* votes for one that never answers would stop all collection.

It is right in all 1,814,134 states with two writes. A search with three was stopped, unfinished, at 29 GB; the design's own model had held with three. Each of 14 removed rules, and both limits, gives a wrong answer or a lost block.

## Wrong guesses

- With three of five homes dead and still on the roster, the first successor never served. We blamed the hearings, which want most ranked homes, and had the vote refused unless most homes answered.
  The cause was the old fence, which had not yet been deleted. Without it two homes of nine are enough, and so were three of 15. The refusal stays only from 10 homes up, where an index has nights.
- Founders were at first only keys, ranked among themselves, since seats soon move anyway. With 23 of 45 homes left, that successor had not served after half an hour. Only two of the five first seats were ranked for the partition,
  so the other hosts needed a hearing of most near homes, and those were the lost ones. A founder now comes with its home and weight, so the first seats are the best-ranked that answer, and four of those are believed at once.
- We planned to excuse an index after a time-out. Repair gives the index 3 s when it decides whether to copy a block, so a slow index would have passed for a lost one. Hosts file only while they find it stuck themselves, so their word replaces the clock.
- We took "stuck" for a fixed set of partitions. On real processes, after a power cut and an upgrade, three more were stuck after the vote than before it, and the restore rightly asked for a second successor.
  Our guess, which we did not trace, is an interrupted change of seats that finished late and named the lost laptop.
