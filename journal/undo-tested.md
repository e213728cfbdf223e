Packages: object. Release: 0.5. Status: current.

# Undo, tried by a model tester who had not written it

Real processes on loopback, in three or five homes. The tester kept its own copy of each bucket's state, and after each undo compared every object's bytes, metadata and ETag.
The machine was overloaded throughout, so the times below are upper bounds. No undo lost or changed a byte that it claimed to put back.

## What was wrong

| Seen | Cause | Now |
|---|---|---|
| `keyroute undo BUCKET --to 2020-01-01` emptied a bucket, and `status` said "Nothing to lose yet". A stolen device needs no altered program for that. | Any write that called itself an undo ended the watch on its object. | Another device's undo does so only if it brings an earlier version back. |
| After kill -9 and a second run, the printed "take this back" left 63 of 400 objects wrong. | It was the second run's start. | The plan also finds an earlier run's start, and prints both. |
| A device whose clock was ten minutes slow refused a time of seconds ago: "that time has not come yet". | Its own clock judged. | It refuses only if the seats have taken no write since. |
| Of 3,000 acknowledged writes by four clients to one key, 942 were listed as overwrites, and the rest as failed. | The loser of a race has the same shape as a failed write. | Both are "passed over". |
| For a key with a control character, the printed command named another key, and found nothing to undo. | It was made printable after it was quoted. | Such characters are spelt out for the shell. |
| After more than 47 short generations, an undo left out an object that had been deleted at the start, and did not say so. | Nothing names it any more. | The plan warns of any time over 30 days ago. |
| The last write in a deleted bucket was shown as kept for "0 more days". | It is not yet a kept item. | A deletion is current, and an object has its 30 days. |

Two more were found by reading, and then shown in the simulated network.

- A thief's record that does not open, in the list of buckets, stopped ListBuckets for good. In the place of a bucket's own entry it stopped that bucket's undo too.
  An undo now writes back the latest entry that opens, or a blank. To blank them all would have hidden real buckets from programs that mirror them.
- A device without the newest era's key made a plan, in which it would take sound records for a thief's. Blanks need no key, so nothing would have stopped those writes. It now refuses.

A thief's undo cannot be told from the owner's: both may remove what was added. So a device trusts only its own, and an honest undo that removes much junk is reported on the member's other devices.

The manual said that times are right while most laptops have right clocks. By `Ticket.Attest`, two wrong clocks are enough, so it now says that. `forged-history` has a test.

## What held

| Tried | Saw |
|---|---|
| Overwrites, DeleteObjects, copies onto themselves and onto others, multipart, a bucket deleted and made again four times, 15 odd keys | Six undos, to and fro among those times, were exact. |
| 26 times, most of them odd or wrong | Each was read as meant, or refused by name. |
| A guest, a revoked device, two changes of era, a device recovered from the phrase | Exact |
| Four undos of 400 objects beside a writer, while one of five laptops at a time was killed or paused | Exact, each at its first run |
| One host three hours fast or slow; two, one each way; the gateway's `clock_offset` at ten minutes | Exact, but for the refusal above |
| Data from release 0.4, overwritten and deleted with its bucket after the upgrade | Exact, with its settings |
| Generations of 6 s | Deleted in generation 1 or 2, put back in 30, gone from the history in 32. The six dead blocks began to go in 47. What had been put back still read after that. |
| `history forget` while a seat was paused or stopped | Its old copy did not come back. |
| restic at the quota and at the kept bound | `prune`, `check --read-data` and an undo of the prune worked. |
| Empty objects, and then deletions of nothing, until the index refused each | Three undos worked. Writes worked 15 s after `forget`. |
| One key with 3,000 versions | `history` 1.1 s, `undo` 1.2 s |
| 20,000 deleted objects | `history` 8 s, `status` 4 s, the plan 14 s, the undo 297 s. Deleting them had taken 368 s. |

## What stays

**Room after `forget`.** Among three homes with 400 MB each, junk met the 507 at 80 MB live and 263 MB kept. That is all of the disks' room for uploads, the other members' too.
Seventy seconds after `forget`, 15 MB more went in, and then the disks were full, with half of the quota unused. The blocks must outlast any undo that has read them, so the wait of up to four days stays. The 507 now says so.

**Deletions of nothing** are kept like any other record, up to three times the bound. On disks of 100 MB, where that bound is at its floor, 22,000 of them filled the disks.
On larger ones it is 3/32 of an average laptop, before the store's overhead. That was not run.

**Not tried:** a key with 100,000 versions, an undo in a restored bucket, and a whole night.
