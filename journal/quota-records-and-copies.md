Packages: quota. Release: 0.1. Status: current.

# Bounding records and copies

**Problem.** Only a writer's own block uploads met a quota. Records met none and did not count towards a host's offer, and any
host could copy any number of blocks to another. This came from reading the code. Nothing here was timed; the choices are argued, and tested for behaviour.

**Records.** One counter for each owner, written in the record's own commit, so a start scans nothing.

- A counter for each partition would make all seats agree, but an owner can pick any of 1,024 partitions, so it bounds no host.
- A bound from the host's own capacity fails too: the largest seat takes the write and catch-up hands it to the smallest.
  So the bound comes from the average host.
- "Deletions always pass" is a hole, as a seat cannot tell a deletion from 2 MiB of padding marked deleted. Writes that add
  nothing always pass; deletions that add bytes get twice the bound.
- The first version missed that an overwrite of equal size can leave 10,000 release notes. Notes have no owner, so seats
  limit the rate at which an owner names uploads instead.

**Copies.** A plain multiple of the quota was the plan. It is unsafe: the default quota falls as members join, so an early member's
honest blocks could be refused by every host and never be repaired. The multiple therefore binds only on a host over half full.
That leaves half of each disk open to a hostile host, and a smaller risk to such a member in a cooperative that is over half full.

Not built: a check of the receiver's rank, because a writer picks its volume and so passes it; and a check of the generation,
which needs the partition's seats to be reachable for each copy.

## Second round: the holes that the first left

Each had a test that failed first. Sizes are those of the tests.

| Hole | Before | After |
|---|---|---|
| Copies of one member on a 100 MB host, quota 1 MB (real processes) | 49 MB | under 10 MB; the bound is 6 |
| An honest member's copies after the quota shrank | refused at half full | taken to 90%, where the test ends |
| Blocks of a future generation, of the last one (the collector's `+1` overflowed), or of no partition | kept for ever | collected |
| 60 MiB from a lying seat, bound 16 MiB, by catch-up, write-back or a policy refresh | all taken | at most 48 |
| The same under invented owners, which nobody had listed | all taken | at most 16 |
| 15 MiB sent to a partition's one empty seat | all taken | 1 |
| A laptop whose offer is cut below its index (real processes) | still seated after 40 s | gives its seats up |

**Copies.** The half that was open to all stood for a number that nobody knew: the quota under which a block was stored.
A host could remember the largest that it has seen, but a new host has seen none. The roster has rounds, which are enough for an estimate that
errs upwards. Trusting a copy by its sender fails: a member can upload to any honest host, which hands the block on and has room again.

The tighter bound made an old shortcut dangerous. Any refusal had made a host count as full for ten minutes, on the sender's word, so
one member's excess could have stopped all repair. A refusal now marks one volume, and the host carries on with other members' blocks.

**Catch-up.** An acknowledged record may be left on one live seat, so it cannot be told from a liar's by who holds it. The first design asked for a second
seat for every record past the bound. A liar could then fill four honest seats with different records, which they would refuse from each other
for good. So only a source that could have signed the record is doubted. The price is that two members together are not bounded. A refused
batch fails the copy, because leaving records out would let a seat change drop an acknowledged one.

**The emptiest seat.** Going by the fullest fellow would let one liar refuse an honest owner, so it is the second fullest. One host can still be
the odd seat of several partitions. A bound for each partition would end that, but at 15 partitions a host it would cut the largest bucket fifteenfold.

Left: one object far larger than today's quota, stored under an old one, lives on one volume, and its repair can spread over only 24 hosts.

## Third round: a cooperative of under 30 members

There the default quota is half of the space, so twice a part was the whole disk. On real processes with three members, one member's laptop
filled 98 of another's 100 MB. It is now refused at 60.

The factor of two had covered three things without naming them: uneven placement, lost homes, and homes too heavy to take their share. Each is now
computed. A test on 200 random cooperatives, of 3 to 10 homes with disks up to 16 times apart, uploads all that hosts allow, loses homes until three are
left, and wants three copies of everything.

| Option | Result |
|---|---|
| 1.5 parts in place of 2 | Not built. It leaves the member 79%, and refuses repair once two homes of five are lost (83% is due). |
| A smaller default quota | Not built. Data stored under release 0.1's quota would still need the old bound. |
| Shares in proportion to weight, with the excess of heavy homes spread over the rest | 45 of the 200 had a copy refused by a host with room. Rankings give light homes more than their proportion, and a block that is in both of the heaviest homes already cannot use their room. |
| **Shares as the rankings give them, averaged over all but the two heaviest homes** | None of the 200. |

The same test showed that the default quota itself was open. A home that offered five times the others' disks, among three, made it larger than either of
their disks. The third option had tried to discount that in the bound, and underestimated honest uploads by up to a quarter. The space now leaves out what
the other homes could not copy. The same cut for the two heaviest was not made: one home of three could then shrink everybody's quota to nothing.

One test had asked for 90% of a disk to be taken under an old quota whose part there was 75%. It was cut to that part, and an old quota was to count for
at most 70% before the margin, because a member can inflate it by offering disks and withdrawing them. A second reader saw that this refused the very case
for which the first option had been dropped: 83% is due when two homes of five leave the roster. The cap is now 90%, and the test asks for 90% again, under a quota whose part is that.

**I raised it on a wrong belief:** that one member can inflate their part only to 75%, and so take 82% of a disk. That is true of the tests' stand-in for the roster, whose largest
quota is the largest of `roster.Space`. The real `peakQuotas` still counts a third of all offers. With one offer of 50 disks it gives 1.17 disks among three homes and 1.33 among
four, before and after that laptop is revoked. So one member reaches the cap, and can take 95% of a disk where the lower cap allowed 78 to 86%. `TestOneMemberLeavesRoomInASmallCooperative` misses it
for the same reason. The cure is to cut the heaviest home in `peakQuotas` as `Space` does, and to run that test on a real roster. It is not made: it must still cover what 0.1's larger quota let members store.

Left: hosts do not know which others are full, so a member near their quota can be refused by the only host with room. Two homes that both offer
huge disks still inflate the quota.

`TestBlocksPastOneQuotaHoldUpNoOtherRepair` failed in about one run of ten on a busy machine, with over 1,074 blocks sent in an hour. The test was right: each time
that a sender's pause ended, all eight of its pushes left together, to be refused together. It now sends one block a minute until one is taken. In 30 runs each,
919 to 1,326 blocks became 225 to 250.
