Packages: index. Release: 0.4. Status: current.

# A revoked device overwrites or deletes, with one altered seat

**Fixed from level 4** by [vouching for every copied record](one-liar.md#a-copied-record-is-vouched-for). Two seats endorse each record, and it keeps their signatures. What follows is the rule below that level.
The manual admitted it, and a model reviewer of the roster showed it in simulation: one seat of five made a forged deletion last.

**Cause.** A revoked device keeps the key that signs records. It gets no ticket, but write-backs, catching up and seat changes took a seat's word for any record whose signature holds.
The same held for a former guest's permit. A reader also believed the first body that it was sent under a version, and any tombstone that claimed to be 30 generations old.

**Fix.** A host that is shown a record which such a signer could have made [asks the seats](../docs/contributors/stamps.md#doubted-records), and leaves it out if a majority have neither stored it nor promised for it.
The invariant is that a majority disowns no write of this epoch, and no acknowledged one: the first was promised by a majority, and the second is stored on one. Only seats that have run all through the epoch on a sound disk are heard.

- A disowned record is replaced by the disowners' highest, and not just skipped. Its holder may have acknowledged a lower write without storing it.
- Replies name a body by part of its signature, so one version with two bodies is two records.
- A member's remaining devices countersign, so what they write later is never doubted. Their promises are good for no other signer.

**Tests.** `TestNoSeatSpreadsAForgery` plants a forgery on each seat in turn, above the stored version and under it, and then replaces seats. `TestOneSeatPassesOnNoRecordOfARevokedDevice` is the reviewer's.
The rest of `doubt_test.go` has the other routes, and the honest writes that look like forgeries.

**Cost.** One more round trip for each batch of doubted records that a host copies. 103 bytes and a signature for each record of a member who has revoked a device, and 18 bytes in a seat's answer that has no body.
A revoked device's or former guest's write that only one honest seat has can be lost, if a lying seat disowns it and makes the majority. One that failed in an earlier epoch may stay on its seat, unread, until that seat moves.

**Tried first.** A seat took a write-back only if a second seat held the same bytes. The others still caught up with the forgery, and an honest write got 503 while two of its three holders slept.

**What remains, and why.** A write whose other holders are lost looks just like a forgery, to every host that is left. To refuse it would stop the bucket of a member whose device and laptop were stolen together, so it is taken.
Likewise a write that lying seats have hidden, or that a rescue left out, is known only by the two homes that hand it in. [A ticket in each record](dating-records.md) would tell them apart, but the records of earlier releases have none, and a thief would forge those.
`TestOneSeatPassesOnNoRecordOfARevokedDeviceOnceOthersAreLost` passes from level 4.

## While few answer

A record was also taken if too few seats answered. Two sleepers among five seats were then enough for a forgery. In a stuck partition it spread to every survivor, and so had the two homes that a restore asks for.

**Fix.** The copy now fails while the silent seats could still have the record disowned. It is never left out, as it may be an acknowledged write.
A seat that is off, and removed or judged gone, is not waited for unless the partition is stuck without it. Otherwise three homes would stop for good when a laptop is stolen with a device.
A restore used to take the word of the only home that was left. It now waits for `--with-doubted`. `--anyway` does not leave such records out, as that would restore an empty bucket.

**Tests.** `TestOneSeatPassesOnNoRecordOfARevokedDeviceWhileFewAnswer`, `TestARestoreTakesNoRecordOfARevokedDeviceOnOneHomesWord`.
The first used to expect the true value while the two slept, and `TestTheLastWriteOfARevokedDeviceIsKept` the doubted one. No host can tell those two runs apart, so both now expect a refusal, and the right value once a sleeper wakes.

**Cost.** `TestARevokedDevicesTrueWriteStopsNoBucketForGood` has the honest case. One of three homes misses a write while it is awake. Before it catches up, the writer is revoked and another home goes. A home that [slept through the write](bug-unshare-stops-listing.md) causes no wait.
Reads of that record, listings of its bucket and changes of seats then wait for as long as that other is away. In simulation, the read was answered within 2 s of that laptop's waking, rebooting or being revoked.
The same holds for a guest's write and the end of their grant. Nothing waits if two awake seats have the record.

## A seat's word for what it cannot know

`TestAForgedPolicyOnOneSeatHoldsUpNoChange` began to fail one run in four with `-cpu 1` once `index.Update` had replaced the policy's own ballots.
A trace showed a seat vouching for the forgery because it held a later stamp. That led to three faults, each of which gave a forged record as current with one lying seat and every other awake:

| Fault | Fix |
|---|---|
| A seat with a later write, failed or under way, did not disown the forgery. With the liar that made two, so the third seat stored it. | The host takes the later record first. |
| A seat with a later write acknowledged the forgery's write-back. | A doubted record counts only where it is stored, like a conditional one. |
| A promise to two devices, or to one that does not countersign, vouched for anybody. So the owner's own conditional write vouched for a former guest's forgery. | A promise lists its signers. |

To count a later record as disowning lost: a liar could then name a later stamp and show an earlier record, and a seat change would drop a true write.

None of that mended the test, which still failed 27 of 100. The first reading of the trace was wrong: the later stamp was no honest write, but the test's second forgery.
The test had each of three seats lie in turn, and relied on each update to overwrite the last forgery. An update that does not hear the liar can take the same counter with a lower tie, so two seats of three then held forgeries.
No design promises anything then. The test now gives each liar its own cooperative, and tries each order of answers.
