# With three seats, one lost home and a restart stopped every bucket

**Found by** model testers of the commands and of power cuts, and by a model checker of clients' records, with 3, 4 and 7 homes.

**How it showed.** One of three seats was lost, and another restarted. Every request got 503, even after the lost laptop was revoked and replaced, until members ran a rescue.
`status` said that there was nothing to repair.

**Cause.** A restarted seat's disk may be an old one, so three seats then needed all three disks.

**Fix, in part.**

- A node that restarts without a reboot shows that its file is current, by a note of its last commit that it keeps in `/dev/shm` (`index/lineage`). It then counts as a live seat does.
  That covers crashes, upgrades and restarts of the service, on Linux.
- A silent seat that is revoked or judged gone counts as the one bad disk that a quorum allows for. The other two then go on (`seat/roll.go`), with no rescue.
- `status` names the laptop that buckets wait for, and says what to do.

**What is left.** After a reboot or a real power cut, three seats still wait for the lost one until it is revoked or judged gone, in a cooperative of any size.
**A script that only kills processes does not show this, as the note survives.** The lab and `e2e` erase the note when they kill a node, so their power cuts stay true.

No rule can end that wait safely. Suppose that seats A and C may acknowledge a write while B is away, as they must if two homes are to carry a night. Then A's disk is put back from an image,
C sleeps, and A and B start. They see exactly what they would if C had died in a power cut with no such write. To go on is right in one case, and loses the write in the other.

| Considered | Why not |
|---|---|
| Keep a fourth seat for a sleeper | With three homes awake, the loss of one would then stop the bucket with no restart at all. So would one more lid, which `TestFewAwakeHomesHandAPartitionRound` forbids. |
| Trust a file whose inode and change time are as it left them | It misses disk images and snapshots. |
| A mark of a clean shutdown on the disk | It is in the backup too. |

**Tests.** `internal/index/loss_test.go`, `TestTwoHomesOfThreeGoOnAfterRestarts` in `e2e`, two entries in `TestGuards`, and the spin searches with `-DLOST`.
`TestAPowerCutThatOneSeatOfThreeDoesNotSurviveEndsUnaided` is the expected failure.

**Cost.** Once a seat is given up, an old disk among the other two is no longer caught, and can lose the writes that only it shared with the lost one. Each commit writes eight bytes to memory.
Reports and checks have one more field.
