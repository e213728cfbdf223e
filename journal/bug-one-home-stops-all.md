Packages: index. Release: 0.4. Status: open.

# With three seats, one lost home and a restart stopped every bucket

**Fixed for crashes, restarts and announced reboots, and impossible for power cuts**: see the argument below. Found by model testers of the commands and of power cuts, and by a model checker of clients' records, with 3, 4 and 7 homes.

**How it showed.** One of three seats was lost, and another restarted. Every request got 503, even after the lost laptop was revoked and replaced, until members ran a rescue.
`status` said that there was nothing to repair.

**Cause.** A restarted seat's disk may be an old one, so three seats then needed all three disks.

**Fix, in part.**

- A node that restarts without a reboot shows that its file is current, by a note of its last commit that it keeps in `/dev/shm` (`index/lineage`). It then counts as a live seat does.
  That covers crashes, upgrades and restarts of the service, on Linux.
- A node that is stopped cleanly leaves a will in its file (`lineage/will.go`), and another seat lets only one later run inherit it. A backup with the same will is refused. That covers reboots, on every system.
- A third seat that is revoked or judged gone is dropped at once, by an ordinary change. Power cuts after that do no harm.
- `status` names the laptop that buckets wait for, and advises a rescue if it is gone for good.

**What is left.** Three seats still need a rescue if one is lost and another loses power before it has been replaced or given up, or was off when it was lost. That holds in a cooperative of any size.
**A script that only kills processes does not show this, as the note survives.** The lab and `e2e` erase the note when they kill a node, so their power cuts stay true.

No rule can end that wait safely. Suppose that seats A and C may acknowledge a write while B is away, as they must if two homes are to carry a night. Then A's disk is put back from an image,
C sleeps, and A and B start. They see exactly what they would if C had died in a power cut with no such write. To go on is right in one case, and loses the write in the other.
Other homes cannot tell the cases apart, as they slept through both. Nor can B's record of A's commits: the image is of the moment when B last heard A.
The same holds long after C has gone, for as long as A may go on with C alone when B is away.

The testers' `storm_at_night` is that case: every laptop loses power, and one of three seats never starts again. To serve there is to give up either the safety of one old disk, or nights on two homes.
[A stop that is not announced](bug-executor-away.md) has an argument of its own.

| Considered | Why not |
|---|---|
| Do without a silent seat once it is revoked or judged gone | Built, and [undone](bug-gone-and-old-disk.md). |
| Witnesses in other homes, without whom A may not go on with C | Built, and [undone](bug-morning-needs-witness.md). |
| Keep a fourth seat for a sleeper | With three homes awake, the loss of one would then stop the bucket with no restart at all. So would one more lid, which `TestFewAwakeHomesHandAPartitionRound` forbids. |
| Trust a file whose inode and change time are as it left them | It misses disk images and snapshots. |
| A mark of a clean shutdown on the disk, with no executor | It is in the backup too. |
| Two executors, or the note beside the will | Each could let a run inherit, and the second run could be a restored one. |

**Tests.** `internal/index/loss_test.go`, `will_test.go`, `sleeper_test.go` there and in `seat`, `TestTwoHomesOfThreeGoOnAfterCrashes` in `e2e`, `TestDusk`, and entries in `TestGuards`.
`TestAPowerCutThatOneSeatOfThreeDoesNotSurviveEndsUnaided` is the expected failure.

**Cost.** Each commit writes eight bytes to memory.
Reports and checks have one more field. There are two more calls, and a stop can take a second longer. A Linux node that leaves a will depends on its executor even if it does not reboot.

**Among more homes.** A model tester of the core saw it once with six homes of seven awake. The seats had shrunk to the last three of the night, of which one was then away and one had rebooted. 906 partitions were stuck for the two minutes that were watched.

**In 0.7,** the keeper's word is gone. The members' devices were [to tell the two cases apart](index-leaps.md), but [cannot](index-no-leaps.md). `TestARebootWhileOneOfThreeIsAwayEndsUnaided` is a second expected failure.
