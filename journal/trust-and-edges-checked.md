Packages: object. Release: 0.7. Status: current.

# Trying to break bindings, vouched keys, plain ports and their proofs

A model that wrote none of this code played it on real processes, on loopback and on busy cores, and then judged its proofs. Each script ran once, unless it says otherwise.

## What broke

| Fault | How it showed | Fix | Test |
|---|---|---|---|
| **`aws s3 cp` exited with 0 and stored nothing.** | A device of 0.6 was upgraded on a machine with two accounts. Its port then closed each plain connection, which that cli does not report. boto3 and `sync` named no cause. | A plain client on the machine gets 400, with the step to take. | `TestNoPlainClientIsServedWhereOthersHaveAccounts` |
| **The probe for hangs killed a healthy node.** | Without a network nobody seems asleep, and the check tried each laptop for 4 s. From 150 laptops that outlasts ten minutes, and such crashes take a sound release back. A real device with 200 silent laptops in its roster panicked after 15 minutes. | It tries 30. The same device was alive after 17. | `TestADeviceWithoutANetworkSoonFindsThatItReachesNobody` |
| **An owner's copy in parts shed its source's binding.** | Found by reading. The copy shared a guest's old blocks without their hashes. Guests got 503 for it, and its next binding could take the other file of a collision. `aws s3 mv` copies so. | Such a part is read and sealed anew. | `TestAnOwnersCopyInPartsHasTheBytesThatItsSourceWasBoundTo` |
| Nobody could read an old object whose record had no room for its binding. | By encoding 10,000 parts: that begins at about six volumes a part. | Its owner reads it, under a note in the catalog. Guests [still cannot](../docs/known-issues.md#other-outages-and-delays). | `TestItsOwnerReadsAnObjectWhoseRecordHasNoRoomForABinding` |
| A copy of a directory said that it "cannot read its access keys just now". | That never ends by itself. | The 503 names `keyroute accept keys`. | `TestARestoreThatDeletesServesNoKeyWithoutItsOwnersWord` |
| Six passing tests of dates had been deleted, and not listed. | By comparing the names of all tests | They are back, and pass. | |

## What held

- **Bindings.** The real 0.6 stored 55 versions: the owner's and a guest's, in parts and with an empty one, locked, held, hidden, suspended and copied. All were read beside 0.6. At level 4 a guest got 503 for 51 while the owner was away, and had them all at its next look, 15 s after the owner's start.
  No listing changed. They stayed readable after new tags, longer locks and copies, with the owner away again. No altered program was played on real processes, and neither 10,000 parts nor a successor.
- **Keys.** A device served at once after a kill, beside laptops of 0.6, and with one laptop of three asleep. With all paused it gave 503, and served 0.3 s after they woke. A removed key never worked after a restore in place or one that deletes.
  If every laptop loses its index after a device has recorded its choices, that device refuses all keys until its owner's word.
  Neither phones nor a night were played. By reading, a device that starts while only its catalog is out refuses all its buckets until that is back, which 0.6 did not.
- **Relayed writes.** 24 slow uploads through a declared proxy met a tag, a copy, a swap, a PUT, a delete or a change of versioning. None was acknowledged and lost. After 3 s, four of those six kinds get 400.
- **By reading only:** panels, adoptions, pins, repeated parts, and the probe under a suspend or a pause. Adding a folder fails, with an error, if any folder above it may be entered but not listed.

## The proofs

A limit needs two runs that look alike, and a requirement that forbids refusing in the ordinary one.

| Limit | Verdict |
|---|---|
| `shared-with-all` | **Fails** for a stolen laptop. A code could be a mere request, which the owner's device turns into a grant by name. Newcomers would wait, but that only costs a feature. It holds if a member helps. |
| `repair-room` | **Fails.** It shows only that a host cannot tell. Seats see each record, and could charge it against the room of its volume's third holder. |
| `earlier-blocks` | The loss is fixed, by refusing. The wait is no limit, as the owner's device could tell the true block by the ETag. |
| `sync-goes-by-dates` | Holds for a slow clock and for parts, which Amazon documents. **Fails** for a single PUT: that is not documented, and copies could wait for one. |
| `unrecorded-removal` | Holds for an image, as a device must come back by itself. **Fails** for a known copy's settings, and says nothing of set-up's ten minutes. |
| `late-request` | Holds. The first two rows rest on racing plain writes never being refused, and the third on equal bytes. The fourth rests only on the requirement that a proxied client's slow clock may overwrite there. |
| `edit-or-restore` | Holds only by the decision that these stay files which people edit. Upgraded nodes show that asking about every widening works. |
| `same-md5`, `port-taken`, `wrong-release`, `saved-and-saved-back` | Hold. |

Those that fail are [known issues](../docs/known-issues.md) again, with their old tests.

## The tests

- The panel's test that lets two users wait asks less, as a panel of six can split evenly. It still admits one at most.
- Relayed requests are 2.1 s late, and their client's clock is right. That asks less, and follows from the rule: a client behind a proxy whose clock is a few seconds off is now refused where 0.6 served it.
- `TestARequestWhoseClientWasCutOffFromAProxyReplacesNoLaterWrite` changed likewise. The changes to the tests of choices, texts, pins and lenders are as strict. Those to the scenes of rescues and keys were not compared.
- Eight cores for `TestClosingLidHandsOverFirst` keep its checks and its 4 s, but [the scene is easier](ci-repeats.md#the-lids-test-on-two-cores). Nothing now tests a hand-over on slow laptops.
- `mesh/router` has no goroutine or lock outside `t.Parallel`, so leaving it out of the race build loses nothing. `SeatIn` returns what the scan did.
