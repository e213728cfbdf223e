Packages: object. Release: 0.5. Status: current.

# Trying to make a restore lose data

A tester who had not written [the restore](restore.md) or [successors](successors.md) ran them on real processes, on loopback, by the manual's commands.
Clients wrote and read through two of the owner's devices. Each answer was recorded, and checked for stale reads, lost writes and wrong bytes. The machine was heavily loaded, so no time here is a measurement.

## Runs

| Run | Seen |
|---|---|
| Two homes of four lost, with multipart objects, copies that share blocks, and a deleted and a remade bucket. The device was killed early in the restore. The laptops returned afterwards. | 23,659 requests, no violation. The later kills came too late to hit the restore. |
| The same with 8,500 keys. The device, and then a laptop, were killed during the copy. | 36,545 requests, no violation |
| The lost laptops return during the copy, in reach of one device only, which starts a restore too | 24,141 requests, no violation. That device said "restored, with 0 objects". |
| Four homes of ten lost, which stopped 282 partitions. Then a device was recovered from the phrase, and the laptops returned. | 2,540 requests, no violation |
| Six homes split in halves, with a device on each side. Voters went to and fro, and started a successor on each. Both devices began to restore. | Each waited for the other until the network healed. 4,622 requests, no violation. The second successor followed the first, so two with one number were not tried. |
| Generations of 3 s. An owner and a guest restored and let go, while another owner was away for over five minutes. | Every byte was read back. With the lost laptops not revoked, nothing was collected until they returned. With them revoked, 30 blocks went from each laptop after the letting go, also with the fixes below and a laptop killed just after it. |
| Stuck under 0.4, and restored after the upgrade | Every object was right. After the owner let go, a guest got 503 while `keyroute rescue` found nothing stuck. |
| Three homes, and the keeper's word under load | 2,875 requests, no violation |
| The owner's device is lost with two homes, and all three are revoked. One laptop returns with the last writes, and an old roster. | `rescue lacking --copy` brought all back. |
| Three homes of six lost. After the restore, images of two laptops and of a device were put back in turn, two of them from before the successor. | 9,447 requests, no violation |
| Objects are deleted after a `rescue read`, and the laptops are lost over 70 generations later | Six came back, and the restore waited for the contents of five more. |

## What was wrong

The restore itself held. Letting go did not, and it is the one step that cannot be taken back. Most of these were found by reading, and then shown by a test on the virtual clock.

| Fault | Now |
|---|---|
| Seats drop a given-up bucket at their next sweep, up to a day later. Till then a guest's writes were acknowledged. The 503 above is thought to have come from seats of which only some had swept. | Seats refuse every request for such a bucket. |
| A guest who let go could free blocks of an owner's stuck bucket. | The guest's statement names each owner and partition that their list ever had, and those blocks wait for the owner. |
| Records filed since the restore were never compared, as a shelf of the past has no sum. | Small buckets are read again at each look, and all are before letting go. |
| A copy that could not be read to the end counted as compared. | It does not. |
| A bucket whose name was lost, and versions that were set apart, were given up with no word of them. | Both count as lacking. |
| A restore left out versions that were set apart, with only a line in its plan. A member who has revoked a burnt device can have many. | It waits for `--with-doubted` or `--anyway`. |
| `status` went on waiting for the lost laptops, and history called a restore's writes "undone". | Neither does. |

For the guest's blocks there were two other choices. To refuse the guest until every owner has let go would hold up all their space for one partition's sake.
A set of partitions to leave out would need a second statement, and the phrase again, when the owner lets go.

## Not mended

- **Deletions that the laptops have forgotten** are now the limit `forgotten-deletions`. A rule that a much later copy overrules an old one would drop objects whenever the later copy is partial.
  To expire the device's own files would end half of it. That needs a clock and a look at whether the bucket serves, and was not built.
- **Two routines ask whether blocks exist,** the restore's and the one that `status` and `undo` share. They use one call, but differ in whom they believe:
  a restore only laptops that have heard of it, and it never takes one that falls silent midway for lost. They were left apart.
- **More partitions stuck after the vote than before it** ([seen once](successors.md)) did not recur. The stuck set was polled every 5 s after eight crashes or power cuts during changes of seats, among three and six homes, five of them at an upgrade. It never grew.
  The last began with 400 partitions that 0.4 had rescued on two seats, while the third laptop was joining them. 657 ended up stuck, which is 33 more than the other 624.
  That fits the guess of interrupted changes that finish on the lost laptop, but none was caught looking able first.

## Wrong guesses

- That a member who revokes a burnt device would find the last weeks' writes set apart. In both runs the other laptops had by then copied the stuck partition from the one that had them, so two homes had them.
  Two homes' word is therefore often one laptop's. Whether a forged record spreads like that was not tried.
