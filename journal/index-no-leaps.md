Packages: index. Release: 0.7. Status: current.

# Why leaps were deleted

## The problem

[Leaps](index-leaps.md) let rebooted seats go on without one that was away, once the members' devices had found nothing missing. [A review](index-leaps-review.md) found two losses.
A computer that is both a seat and a device forgets twice by one image, which 0.6 had survived. And a new device could write on a branch that the leap had forgotten.

## The options

| Option | Result |
|---|---|
| A device cannot confirm if it shares a computer with a rebooted seat | Unsound. Two virtual machines or containers on one pool of storage come back together, and neither sees the other. |
| A device confirms only what it has heard since it booted | It ends the first loss. But a power cut also reboots devices, so few could confirm. And it leaves the next one. |
| Any rule by which devices confirm | A device that only the imaged seat and the absent one knew of is asked by nobody. Spin loses its write by one image (`-DDEVICES -DNEW_DEVICE`). To end that, a new device would have to wait for every home before it writes. |
| Confirm only while at most one laptop is silent | It ends the forgotten branch, and makes leaps useless from about ten homes up. |
| Always wait for every seat | Built first. With 20 seats and 3% of laptops on holiday, it stops 46% of partitions after a general power cut (calculated). |
| Wait for every seat among fewer than ten homes | Built next, and taken back. It broke P35: the scene `power-cuts` stopped until the lost home was revoked. |
| **Hear all that answer, and wait only if a device has seen more. Under ten homes, first give the others 15 s.** | Built. |

The wrong guess was that a device's book is a second witness. It is only one more disk that may be old.

## What the model shows

`seat/model/images.pml` has whole changes as steps. It does not model sleepers, standbys, marks or parking.

| Rule | Hosts | Images | Result |
|---|---|---|---|
| Wait | 3 | 1 | Nothing is lost. |
| Wait | 3 | 2 | Nothing is lost that a seat still knows, in four epochs (354,645 states). |
| Wait | 4 | 2 | The same, in two epochs (489,900 states). |
| A quorum with a disk to spare | 4 | 2 | The change forgets what an absent seat knows. That is the limit from ten homes up. |
| Devices confirm | 3 | 1 | It holds, until the device is put back too or a new one writes. |

Longer searches with four hosts did not finish on busy cores. `seats.pml` checks the quorum against one image.

## What else changed

- A seat that has voted for a next epoch may be the only trace of it. So that epoch's hosts are asked too. That was found by reading: it takes five hosts, which is more than Spin has searched.
- A standby's writes of the epoch are merged. At level 4 nobody had asked it. `TestOldDisksUndoNoWriteThatAStandbyHas` reads the old version without that.
- `two-seats-after-a-leap` went with the leaps.

## What was left

A device that was on was not always asked. [A summons](summons.md) ended that.

## Cost

- Two homes of three wait for the third after a reboot, and need a successor if it is lost. Release 0.6 let a keeper end that, at the risk of [a loss](bug-wrong-word.md).
- Four to nine homes wait 15 s after a general power cut that one laptop does not survive.
- From ten homes up, the quorum is that of 0.6. A change without proof takes up to 2 s longer if a device that is asked is off.
- No request syncs a book any more, which took 0.45 ms.
