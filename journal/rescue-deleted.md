Packages: index. Release: 0.5. Status: current.

# Deleting rescue, and what it left on disks

**The problem.** Ten of the known ways to lose data came from rescue, and [each fix](bug-cut-off-seats.md) had bred another. A rescue asks hosts two things that they cannot know:
whether the lost laptops are serving somewhere, and whether a returning record was acknowledged. So rescue went, with its fence, leases, dates and hand-ins: about 3,500 lines net, without tests.

## What is lost with hand-ins

A write that a lying seat left out, or that lay on the losing one of two branches, used to come back by itself. Now it is only found. Five scenarios changed their last lines for that:
`TestSeatForgetsAWrite`, `TestSeatVotesTwice`, `TestPresentMajorityDestroysNothing` and the two with disk images in `restored_test.go`. Each now checks that some host still has the record.

What was set aside used to expire once its shelf had not changed for 20 generations. Hand-ins emptied the shelves, so that was enough. Without them, one failed write a month would keep a shelf and its blocks for ever.
A date for each record would have been a new table. The two shelves that 0.4 left are instead filled in turn, which keeps a record for between one and two periods.

## The laptops that an earlier rescue gave up

They may be upgraded without ever having heard of that rescue, and the fence that kept them from serving is gone.

| Option | Why |
|---|---|
| Keep the fence for rescued partitions | A given-up seat does not know that its partition is one. |
| Obey the roster's notes for good | Two homes can forge one, and nothing would end that outage now. |
| Refuse requests until the host has compared chains | It works, but puts a test into every request, and the host could still hand its branch to new laptops. |
| **Propose no epoch until then** | Chosen. An upgrade is a restart, so nothing serves before a change of epoch. The one call that already existed, `MayEnd`, is all that the rest of the code sees. |

No rescue is made any more, so an answer stays true, and each host is asked once. The rules are those of the fence, without its clocks: half of the homes, a laptop as its share of a home, one emptied disk allowed for, and the roster's note.
The first draft left the emptied disk out. Reading the deleted tests for what must still hold brought it back.

**Not covered.** Given-up laptops that have no note and are half of their roster serve their old records, as under 0.4. A rescue that only a few hosts had taken at the moment of the upgrade is no longer abandoned: those hosts then stay out of that partition.
Guests still lack the key of a write that came back under a lost policy, and a bucket whose entry a rescue lost stays unlisted until it is made again. The changelog says what to do before the upgrade.

**Tests.** `internal/index/rescued_test.go` plants what a rescue left, and has guards. `e2e/upgrade_rescued_test.go` lets 0.4 itself rescue a partition, and leave one stuck.

## A side effect

The fence made every new host ask every other. Founding one partition among 66 laptops took 1,002 pairs of nodes, and now takes fewer than 66. That was the cause of [slow foundings](bug-starved-founding.md).
`keyroute demo --homes 22 --laptops-per-home 3` on three cores of a busy machine made its first bucket 36 and 32 s after its start, in two runs. The figures from before are over 90 s for 0.4 and 23 s for 0.3, and were not taken again.

## Blocks of a write that the seats lack

Its holders object to their collection, but a sleeper cannot. Keeping every upload that no seat names for 30 generations would close that. It was left out:
each failed or aborted upload would hold disk and quota for as long, with no remedy, and a member could park any amount of data that way.
