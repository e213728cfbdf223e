Packages: repair. Release: 0.5. Status: current.

# One replicator

## Problem

Repair ordered blocks to be pushed. Spare copies and salvage pulled them. Each side had its own jobs, retries and limits, and they met in one flag, "repair is moving".
Parity and moves by habit would have made four such schedulers. None of them knew of the disk: eight movers could each have 32 fsyncs waiting ahead of a member's read.

## Options

| Choice | Taken | Why |
|---|---|---|
| Push or pull | Pull | A removed laptop may make no calls, and spare copies and parity go to another store. So only a pull serves all. It also saves a round trip, and the receiver need not check a sender's word that a block has arrived. |
| A limit for each job, or for each source | Each source | The line is the source's. Only orders of the same or a better rank count against it, so a last copy never waits for a place. |
| The source's gate waits, or answers at once | At once | A handler cannot know when its reply has left. The gate looks at the queue on the line, and remembers for a second that a better rank has asked. |
| A fixed rate for the disk, or rests | Rests | No rate suits both a spinning disk and flash. A block's time includes its wait behind members' reads, so resting three times as long follows the load. |

## What pulling cost

- **Refusals.** A pushing source saw a refusal after 8 blocks, and then tried one a minute. My first pull asked again for a whole order each minute: 2,891 blocks were sent in an hour to be refused, where the test allows 1,074.
  The request now carries a ration for each writer that was refused.
- **An order that fails loses all its blocks**, where a push kept those that had come. An order is at most 1.3 MB, or 2 MB for third copies. One with no other source goes on for as long as it gets 8 kbit/s.

## Telling a move from a repair

A block that three homes have is a move. But holders sleep, so silent ones must count, or every night would turn the moves into repairs.
A laptop that habits displaced long ago is silent too, and has nothing. With it counted, a real loss would wait for the morning. So for one `repair_wait` after the loss of any likely holder, and on a blank disk, only copies that are seen count.

Nothing in the roster tells growth from a change of habit. So where habits are followed, a new laptop is also filled at 2% of its offer a day.

## Measured

`drill workloads/small-dark-home.json loss`, with shared buckets, one run each on four shared cores. Both miss the drill's aim of 70%, as before.

| | Lost | Three homes after the verdict | Uplinks in use | Busiest home over the mean |
|---|---|---|---|---|
| Two replicators (70b546a5) | 626 MB | 37.6 s | 63% | 1.50 |
| One (2c0e3077) | 561 MB | 37.9 s | 69% | 1.50 |

`host-backups`, one run each: a third copy's p99 was 3.5 s on 70b546a5 and 4.3 s on bf7dac39, with 99.77% and 99.74% on time. The index changed between those too.
After most preloads on the new code, a few blocks took 15 to 30 s more for their third copy. Two preloads on the old code had no such tail. The cores were shared, and the cause was not traced.

`small-dark-home --disks`, one run on 6638ced1: the disks were 53% busy, and the busiest 81%. The last of 1,098 blocks was repaired at 147 s, with no violation.
The mean of each second's share on time was 100.00% from 20 to 75 s, and 99.81% from then to the end of the repair. The old replicators were not run on these disks.

## Tests that changed

The tests' line now counts blocks in pulls' replies, and reports its queue. Tests that stalled `repair.send` stall `repair.pull`. No limit or time changed.
`TestBlocksOfAFailedOrderThatArrivedAreNotSentAgain` has the same assertions under a new name, since no block of a failed pull arrives.
