Packages: quota. Release: 0.4. Status: current.

# New blocks passed off as repair, and one quota over two kinds of host

Two holes were [left open](quota-room-and-way-out.md). The tests are in `internal/repair/reserve_test.go`, on a real roster. Each was run with its
part of the fix switched off, and those are the figures for "before". The options that lost were argued, not built.

## The room for repair

**Problem.** A copy from any host could use the disk past the point where writes stop. A member's laptop could make blocks up and offer them. Among four
full homes with room for 300 blocks each, the others took 59, 68 and 73 of 100 such blocks. Among many members the bound on copies is a few percent of a disk, so
this is a hole of small cooperatives.

| Option | Why not, or why |
|---|---|
| Keep the write's receipts with each block | Blocks of earlier releases have none, and a writer signs the generation, so a new block can pass for an old one. |
| Ask the index whether a record names the block | The member writes the records too. |
| Require a verdict or a changed ranking | A laptop can sign its own verdict. And a real loss would open the room just when it is needed. |
| A fixed share of the room for each member | One member may own half of all data, and then needs half of the room. The others may need all of it. |
| A share in proportion to what the member already has on the host | A backup is on two volumes. A host may have none of it, and have to take it all. |
| **A block must pass as a write at the first host that its member does not keep** | Chosen. It stores nothing with the block, so old blocks need nothing. |

So only a copy from the writer's own laptop is ever doubted, and only where a write would be refused. It is then taken if another home has the block.

**The way round.** The member gives the block to the one host that has room, and honest repair carries it to the full ones: 92 of 100 blocks. A stand-in even
hands it on and has room again. Marking such copies, and keeping them, would have stopped only the second. So a host refuses a new block unless two of its holders
may have room, not counting the writer's own home. It goes by what other hosts last said. A host that takes a copy into its reserve tells the source, and a host
also asks at random, about once for each thousandth of its disk that it fills. Asking for every block would have put two calls on every write.

**The last copy cannot be told from a new block**, if it is on its writer's own laptop. Nothing but that laptop ever shows that it existed. That takes a block that
never had its third copy, or two losses.

- For the first, each member gets 1% of a disk on trust. The balance is an account in the block store, so a restart does not renew it.
- The first version let any host give that allowance. The test showed that a stand-in handed the blocks on and gave it again: 20 blocks where 3 were allowed. Now only holders give it.
- For the second, the doubt is off for a month after two other homes have lost a laptop, or one has and this host's own disk came up blank. The room was only ever kept for one.
  The roster has no dates, so each host notes when it first knew of a loss.

On real processes, a keeper's laptop now gets under 1.5% of a full disk (`TestAMembersLaptopCannotTakeTheRoomForRepair`).

**A third way needed no altered program.** Among three homes no room is kept, so the loss of one of four raised each host's limit from 64% to 85% at the verdict.
Writes go ahead of repair, took that room first, and left blocks at two copies. A host that has over 1% of its disk still to fetch now keeps its earlier limit.

**Left.**

- Two members, or one who keeps two homes, vouch for each other. Refusing that would refuse the repair of a cooperative that one person keeps.
- A host that is new to the cooperative dates all old losses from its own start.
- A host that has just started knows of no full disk. If the full holders sleep, it takes new blocks for them until they wake.
- If the other holder sleeps, a keeper's blocks past half the allowance wait for it.
- Near the end a keeper's honest writes can get 507 while their own laptop and one other still have room.

## One quota

**Problem.** Hosts of own volumes allow a whole quota between them, and so do the others. Among 40 hosts a member stored 1.89 and 2.11 quotas, by which kind came first.

| Option | Why not, or why |
|---|---|
| Split the quota between the two kinds | A member with only backups, or only photos, would lose part of it. |
| Every host asks every other | 600 calls from each of 600 hosts. |
| One host keeps each member's total | It sleeps, and can lie about one member without limit. |
| **A host asks up to 24 own hosts and 16 others, each time the member takes another tenth of its allowance there** | Chosen. Nothing is asked about a member who does not grow. A write waits for the answers only if it is large or about to be refused. |

The same runs now end at 1.07 and 1.10 quotas, and at 1.08 to 1.10 after deleting half and filling up again. On 26 real hosts, with objects just too small to wait, a backup
stops at 1.22 to 1.24 quotas, against 1.80 (`TestABackupAmongManyHostsStopsNearItsQuota`). The rest is the tenth that every host allows before it asks, the upload that
makes it ask, and 5% for the sample's error. Two versions failed first:

- One froze a host's part at the bytes on its disk, and then forgave deletions against that as well: 1.34 quotas.
- In the next no upload waited, so each host took one more. With objects of a fifth of a host's part, 30 real hosts took 1.45 quotas, against 2.05 with no sample.

Left: an answer counts for no more than the host's allowance, so that one liar changes little. So the sample does not see overdrafts, and single objects of
about 1% of a disk can still take a member well past the quota among hundreds of hosts.
