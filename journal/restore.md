Packages: object. Release: 0.5. Status: current.

# Found records, and restoring under the same names

Rescue forced a stuck partition on, and ten known losses came from that ([how it was deleted](rescue-deleted.md)). This entry is about what a member's device does instead.
[Successors](successors.md) has the hosts' part, and [the manual](../docs/members/rescue.md) the rules. The design was modelled with one key and no list of buckets, so most decisions here are about what the model left out.

## Where found records live

| Option | Verdict |
|---|---|
| Ask the laptops for each request | Hosts order records by hashed name, so a listing reads the whole bucket. And the answers change as laptops sleep, in the middle of a `restic restore`. |
| Merge the laptops' streams in memory | A million keys do not fit, and laptops must be on together. |
| **A B+tree file for each bucket on the device** | Chosen. Each run adds to it, so laptops can take turns. Reading, restoring and comparing all walk it, 1 MiB at a time. |

In one trial, a million empty objects with names of 72 bytes were gathered from one store over an in-memory network, and shown.
That took 167 s on three busy cores, 57 MB of heap at most, and a file of 1,035 MB. A page of 256 common prefixes then took 4 ms.

A laptop first lists names, stamps and prints, and then sends only the bodies that the file lacks. The views' names end in part of the bucket's id, as shared buckets' do.
A name that the member chose could hide a real bucket, and with no quorum nobody could check.

## What counts as doubted

The first plan was to set apart every record that a revoked device could have signed. That is every record from before the member's first revocation, as countersigning begins only then.
A member whose home has burnt revokes a device just before they restore, so their bucket would have come back empty.
Such a record is now set apart only if fewer homes have it than have a copy of the bucket, up to two. With one home left there is only its word, and the command says so.

## Opening the names

The model has one record that opens one name. The code also has to answer for names that have no bucket, since a 404 for one that is yet to come makes a sync delete files.

| Option | Verdict |
|---|---|
| A marker in each partition | 1,024 writes for each member of a small cooperative. |
| A marker in the list of buckets | Every 404 needs a second partition, and a second loss can take the marker. |
| **A statement in the roster** | Chosen. A device that has not heard gives 503 a little longer. After a second loss it says which index was ever whole, and holders use it to pause collection. |

## Two restores at once

The model's restore writes "only where there is no record", in one step. The index has no such write: a slow restore could reserve after the owner, find nothing stored yet, and win.

- Giving restored records stamps below all real ones needs no check. But two versions would then have to share a stamp, and with it a nonce, and it rests on writes below a reservation, which are meant to go.
- **The policy names the restore that may write, and each write reads it after reserving.** That costs a round for each key. It also lets earlier versions be written first, as history, and leaves a lost bucket at 503 with no further mechanism.

## Wrong guesses

- **That a survey can tell a current copy from an old one.** A laptop that was off while the others moved on believes that its epoch is the last. Two tests showed it.
  So the plan gives the date of the latest change, and calls a copy old only when that is certain. A deletion in the list of buckets is believed unless the copy has later writes.
- **That "the bucket lacks it" can be decided by comparing whole records.** A change of metadata after the restore then hid the lost contents. It compares the blocks.
- **That history is only more writes.** `status` took the restored versions for a mass overwrite. They are now marked as an undo's are.
- **That a voter should join a proposal only if all its partitions are still stuck.** One that served again between two voters split the vote. Nine in ten are now enough.
- **That only a restore sets its mark in a policy.** A stolen device can too, which would have shut the bucket for good. Outside a successor the mark is now ignored, and in one a restore opens the bucket again without overwriting anything.

## The ten losses

Their scenarios are in `internal/object/rescue`. Eight rules were each removed in turn, and a test failed each time.

| Was | Now |
|---|---|
| `unknown-rescue`, `fork-outlasts-note` | `TestASecondLossRestoresTheLatestBucket` |
| `cut-off-seats` | `TestARestoreWaitsForEveryDevice`. The limit `unheard-device` remains. |
| `rescue-refuses-returning-writes`, `failed-write-after-copy` | `TestWhatLostLaptopsBringBackChangesNothingUntilTheOwnerSaysSo` |
| `rescue-seat-keeps-failed-write` | `TestARestorePassesOverAWriteWhoseBlocksAreGone` |
| `deleted-before-return` | `TestObjectsReturnToABucketThatWasDeletedBecauseItSeemedEmpty` |
| `lost-key-404` | `TestAGuestReadsAWriteWhoseKeyWasLost` |
| `rescue-unlists-bucket` | `TestAListOfWhichNothingIsLeftIsMadeFromThePolicies` |
| `guest-write-unlisted` | `TestEveryBucketThatARestoreMakesIsListed` |

## Not built

- `--as` moves the contents, as blocks belong to the old name's partition. It needs the list of buckets to answer.
- Shares that a member had accepted are known only to their list. If that is wholly lost, they need the codes again.
- Keys are copied 64 at a time, each with a look at its blocks and four rounds. Their speed was not measured.
