Packages: block. Release: 0.4. Status: current.

# What a sick disk made requests wait for

## Problem

[One sick disk](volumes-sick-disks.md) should add under a second to any request. In the witness's four scenes the slowest small request took 1.1 to 8.1 s, and nothing said
how much of that was the disk's doing. So the witness got a scene with the same load and no fault, and each slow request was matched with the nodes' debug logs.

The first control was as slow as the faults, at up to 11 s. Its nodes were on a disk that other work shared. Later runs keep the nodes in memory.

## What was found

Hardly any request waited for the sick disk itself. They waited for what the cooperative did about it.

| Cause | Evidence | Fix |
|---|---|---|
| A sick host left its seats as fast as one whose lid is closing | 443 empty partitions changed within 3 s among 12 laptops, and small PUTs took 2.3 s. Among 36 laptops they took 3.7 s, and GETs 2.0 s. | Only a hand-over says that it is in a hurry. Other leavers take turns with the changes that can wait: 6d2ee7b, c4494b8. |
| A holder passed every block to a stalled host, if that had the only direct path | In a test, 12 blocks took 6 s in place of 1 s. | The writer names the holders that have failed it. That left 3 s, as the stalled host's consent to the next block cleared the doubt. It no longer does: 87d4cec. |
| A seat change cut off DeleteBucket's closing, and the device then waited 2 s for its own verdict | One DeleteBucket took 6.7 s and held two ListBuckets for 4 s. A simulation that moved a seat in mid-deletion gave up to 5.8 s. | A device that failed to write its closing proposes the verdict at once: a8f92aa. |
| A seat that had mended its file searched for its lost record while the partition was frozen | Simulated writes took 1.1 s, and 0.68 s with the fix. | It copies before the freeze, as a newcomer does: f8fa1fd. |

The runs also showed a third copy that came after 95 s. A repair that only waited for young blocks counted each offer as a failure, and doubled its pause up to ten minutes. 6e1873e bounds that pause.

Pacing only the empty partitions was not enough, as a few hundred buckets put records in most. The price of pacing is that a partition may have four working seats of five for
about half a minute. A second loss ends the wait.

| Option for the burst | Why not |
|---|---|
| Leave a sick host in its seats | The next lid would leave no seat to spare. |
| Fewer changes at once on each host | Three on each of 36 hosts is still most of the burst. This was reasoned, not run. |

Reads needed nothing. In simulation a disk that hangs on reads added at most 0.6 s to any read of 20 KB to 8 MB, which is now a test.

## Runs

The [figures](volumes-sick-disks.md#figures-as-the-manual-once-gave-them) compare the scenes with the control. To compare single requests, seed 6 was also played with the fault left out of each scene, so that 23,866 requests
had a twin. The most that the fault added, at f8fa1fd:

| Request | Seconds |
|---|---|
| HEAD, LIST, GET, range, DELETE or multipart upload under 1 MB | 0.66 |
| PUT under 1 MB | 0.84 |
| PUT of 1 to 16 MB | 0.23 |
| GET of 5 MB | 1.30 |
| Copy of 5 MB | 2.11 |

Between twins with no fault in either run, the difference reached 0.86 s.

With 36 laptops, the slowest small request in the read-only scene fell from 3.7 s to 1.1 s, and in the stalled one from 2.4 s to 1.0 s. But the first of those runs was on the shared disk.
With 12 laptops in memory the old program's slowest small PUT took only 1.4 s, so much of the burst's cost is its commits.

## What remains

- **Large transfers can lose more than a second.** That copy was slower in all three runs with the fault. In the one that was traced, nothing waited for the sick host. It had been one of the gateway's
  few direct paths, and the bytes went through relays.
- A deletion that a seat change cuts off starts again. At the worst moment that added 1.06 s in simulation, with rounds of 60 ms. Carrying a closing into the next epoch would save that, but its floor belongs to the old one.
- In about 2% of simulated runs, a new seat's latest writes are not enough to catch up, and it searches while frozen. That adds 0.9 s.
- The witness's stalled disk still reads. A read of the mapped index that hangs in the kernel could stop the whole process, and was not tried.
- The 8.1 s and the eight SlowDown answers at full size left no record of single requests, and did not recur on one machine. Their cause is unknown.
