Packages: index. Release: 0.7. Status: current.

# A second party's check of old disks, recovered devices and endorsements

A model that wrote none of that code read it, played [six scenes](outside-check-of-0.7.md#after-leaps-were-deleted) on real processes, and wrote simulated tests for the orders that those do not reach.

## What broke

| Find | How it showed | Now |
|---|---|---|
| A restore counted a home as told by any one laptop, and a recovered device counts it as heard by any one. Two homes of three replace stolen laptops, the restore asks for no word, and a device among the stolen ones reads the old bucket. | `TestANewLaptopDoesNotSpeakForTheLostOneOfItsHome` read the old version. | **Fixed.** A home counts only if all of its laptops are told, the removed ones included. So more restores ask for `--lost-for-good`. |
| Five lost homes of nine admit a tenth. A recovered device may then miss four homes, which are all that were told. Lost homes also drop the others with nobody's word, after six weeks. | Two expected failures, in which the lost side's roster is set by the test | Open: `recovered-apart` |
| A device that was off while old disks went on never objects afterwards. | It got 503 for its key, but half an hour later another device still read the old version. Once that one had overwritten the key, the first noticed nothing any more. | Open: `old-disks-unopposed` |
| Among six homes, a power cut that one does not survive stops buckets until it is revoked. | The scene `power-cuts` fails. It held in 0.6. | Open: `one-home-stops-all`. It is the known cost of the new rule, and the scene is unchanged. |
| A new member's device restores by itself, and cannot give the member's word. | By reading | Open: `recovered-device-waits` |
| An epoch lists 64 revoked devices, and a bucket that is shared with all draws every member's. | By reading | Open: `revocations-fill-a-partition` |
| While a partition is parked, any two laptops of two homes can endorse a record, though they are revoked or never had a seat. | By reading | The manual said "two seats", and now says this. |

`nightmodel -odds 300 -tireless 0.33` gives 91.6% by day and 86.3% at night with 70% rebooted, as in 0.6. That says little: the model counts a quorum, and has neither the wait among few homes nor any device.

## The proofs

| Limit | Verdict |
|---|---|
| `most-seats` | Holds. A reader cannot tell an honest seat that is slow from one that sleeps, and a refusal there would be of every read. |
| `one-liar-among-three` | Holds for three homes, where one may be away. It was stated for any three seats, but a larger cooperative has other choices. Those cases are `one-seat-forgets`. |
| `several-old-disks` | Holds for the change of seats: the twins are exact, and everything must come back by itself. Under ten homes we refuse in one twin all the same, which is rightly listed as an outage. It does not cover the time after a device that knows has returned. "One home stops most buckets" was true only of few homes. |
| `split-cooperative` | Holds for a wrong `--lost-for-good`. It did not hold for lost laptops that remove the rest. It showed that the device cannot refuse for ever, but the member who is typing their phrase can be asked. |

## What would end `recovered-apart`

A recovered device counts as the restore does: over every earlier roster, with the removed homes. If it passes, it serves. If only the present roster passes, it asks whether its member has ever restored, and waits for more homes unless they say no.
An old or large cooperative would nearly always ask, so `recover` and the page need the question, and scripts a flag. The same word could end the wait at night.

## What would end `old-disks-unopposed`

What is lost is the day's writes, for every device but the one that knows, and for good. An objection that comes late would bound that by the time which the device takes to notice. It would not end the row, as other devices read the old version meanwhile.
Asking cannot end it either: 1,024 partitions cannot each ask 5,000 devices. So the device must speak first.

1. A device follows, by presence, the runs of the seats and wardens of the few partitions in which it has marks.
2. When most of a partition's have a new run, or when the device itself starts, it sends them its marks. A seat keeps them as it now keeps the ones that it asks for.
3. A change without proof, and a morning in which most wardens have rebooted, first wait 15 s from their hosts' start. An ordinary morning has no new runs, and so no traffic.
4. Marks that come later call for a change, as a withdrawn objection does now. It merges the seats' records and lists the objection. A device may cause one such change in a generation.

That replaces `askDevices`, `users` and `otherDevices`. It needs a new call, and false marks then reach every partition, so it was not built in haste.

## The changed tests

The lists for [old disks](changed-tests-0.7-disks.md), [quorums](changed-tests-0.7-quorum.md) and [endorsements](changed-tests-0.7-liars.md) were read. So were the diffs for most limits of time, for the planted records and for the seats that are judged gone. The other rows were judged by their words.

- Those that allow a write more time allow one round trip more, but for two that say so. The planted records are endorsed, so the rules that they test are still reached.
- Strictness was lost where the product now serves less, and the list says so: two rebooted homes of three, and three images of four that have forgotten one epoch.
- One change was not listed. The restores' helper always gives `--lost-for-good`, even in `TestADeviceThatNoRestoreHasHeardOfSeesNoOldBucket`. The new tests restore without it.
- The deleted test of a device that is off is back, for the time after its return.

No lying program was played on real processes, and `device revoke` was only read.
