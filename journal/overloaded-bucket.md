Packages: index. Release: 0.7. Status: current.

# An overloaded bucket sheds load

**The problem.** Among 160 laptops, a burst of writes cut one bucket's answers to an eighth, and it had not recovered 40 s later.

`TestAnOverloadedBucketShedsLoadAndRecovers` shows that in seconds. Its laptops' processors are so slow that a few gateways stand for hundreds. A third of the requests are PUTs, and one seat's lid closes in the burst.
With 20 gateways and twice the capacity, writes fell from 22 a second to 3. After the burst nothing at all was answered for 12 s, and the seats never changed.

The cause is a queue without a bound. Each round waited behind 10 s of other calls, and was given up just before its turn. A change of seats takes about ten calls in a row, so it never ended.

## The design

A seat cannot shed much: by the time that it sees a call, the transport has done half the work. Seats that refuse at random also waste each other's answers, as a round needs a majority.
So the bound is in the gateways, as in TCP. Each has a window of names for a crowded partition, and refuses what has waited for 2 s. Seats refuse too, but only as a backstop against thousands of gateways that each send one request.

## What was tried

All runs are simulated, at about three times the capacity of 110 requests a second, and each is one run but the last.

| Step | Answered a second | Then |
|---|---|---|
| One window for a partition | 64 to 166 | Writes that waited for the change filled it, and stopped the reads. It was whole after 12 s. |
| One for reads and one for writes | 51 to 131 | The change took 20 s. The window grew after every slow round in which no seat had said "crowded", and only a quarter of answers say so. |
| A seat's word counts for 5 s, and a write's second reservation does not wait | 92 to 128 | Whole after 7 s |
| The wait is 2 s, and not 2.5. A window begins only at a standing queue. Eight runs. | 109 to 139, of which 13 to 26 are writes | The seats changed within the burst, and from 5 s after it no request failed or took 2 s. |

More is answered than the capacity, because reads are cheap and their share rises. Writes get 40 to 75% of what they have at capacity.

**A wrong guess: that a slow round means a queue.** On real spinning disks, one round in fifty is slow because it meets a flush. That alone narrowed a lifecycle rule's window until a member's own request was refused.
So a window begins only once no round has been quick for 750 ms, and a round that waits for a commit may take 750 ms more.

**Another: that the refusal can be `SlowDown`.** That promises that a PUT has had no effect. But a conditional write reserves again after its record may have been stored. So it is a plain 503.

**A third: that many calls make a crowd.** On cores that other work filled, `TestFaultsUnderLoad`'s three gateways were held back until no multipart upload finished. Each round of a request can be refused, so those with many rounds suffer most.
A seat now also needs calls from eight devices, unless it is hot or has a queue of its own. In a true overload, such requests still fare worst.

## Not shown

The run of 160 laptops has not been repeated, and neither has the one of a thousand nodes behind [`overload-no-recovery`](bug-overload-no-recovery.md). The seats' own refusals, and the calls that are kept for hosts, have not been measured alone.
