Packages: index, object. Release: 0.3. Status: current.

# A second review: eras, the index, the roster and the tests

Key eras, several index designs and the roster's weekly settlements were written at the same time. This review was made by a model that wrote
none of them. It read the code for sequences that lose data, give a wrong answer or leak a key, and then tried to show each with a test.
It is no outside audit.

## Faults

Each test failed before its fix, unless the row says otherwise.

| Fault | Test | Fix |
|---|---|---|
| **A PUT was acknowledged in a deleted bucket.** If the seats moved between a reservation's two rounds, a closing kept the old epoch's version, so its floor lay below the new epoch's writes. | `TestAClosingOutranksTheWritesOfItsEpoch` | c762044: a policy or verdict needs a version of the epoch that promised it. |
| **A bucket read as deleted, and later as kept.** A verdict counted as chosen if no seat had reserved a higher one. A new epoch forgets reservations, and former seats then handed the higher one in. | `TestAVerdictThatWasLearntIsNotReplacedByASleepers` | 255c550: a verdict of an earlier epoch is proposed again. |
| **A deleted bucket came back after 30 generations**, if the deleting device had died just after its verdict. A verdict is a tombstone, and expired. | `TestAVerdictLastsAsLongAsItsClosing` | 36aee5e: it stays while its closing does. |
| **DeleteBucket said BucketNotEmpty for a PUT that was refused.** It saw a record that had come too late for another device's deletion. Seed 1049 of the simulator found it, and the witness twice. | `TestAWriteThatWasRefusedDoesNotMakeABucketFull` | af632c7: it reads that object first, which waits for the verdict. |
| **A listing showed a deleted object.** A gateway's copy of the records had missed the deletion and its expiry, and a failed write hid the absence. Seed 1024 found it. | `TestAFollowerDropsANameThatAReadFindsAbsent` | af632c7: a read that finds nothing removes the name. |
| **A thief got the keys of a later era.** After two revocations, a planted policy claimed the era between them. `bucket access` rewrote it in that era, and so wrapped those keys to the accomplice. | `TestAPolicyThatClaimsAPastEraBringsOutNoneOfItsKeys` | 71264d1: the claim needs that era's signature. |
| **A device that slept through a revocation wrote under the stolen key**, as a private bucket was renewed only by its next write. | `TestADeviceThatSleptThroughARevocationWritesNothingUnderTheStolenKey` | 71264d1: the revocation renews it. |
| A snapshot could take in a record that was written after a change of keys, and seal it under the old key. | Found by reading | e2adaf5 |
| A stolen device's snapshot with the highest number outranked its owner's for good, so the bucket was listed slowly. | Found by reading | ecb9dd4 |
| **A hand-over could name other homes' laptops.** Three votes then threw those out, and made the roster forget their revocations. Once settled, it stopped all settling. | `TestAHandOverTouchesOnlyItsOwnHomesLaptops` | 7aeadd9: a laptop passes only from one keeper of its home to the next. |
| **Three keepers could split the chain for good.** Laptops' weeks end at different times, so each proposal is for a while three signatures short. They kept two such, and showed a waking node the dead branch. | `TestColludersCannotSplitTheChainForGood` | 7aeadd9: a node leaves its anchor for a chain that its own present majority has signed. |
| **Three keepers could stop the laptops settling**, with a stream of admissions. Laptops at different distances never knew the same set. 40 homes did not settle in 25 hops, and did 5 hops after the stream ended. | `TestColludersCannotKeepTheLaptopsFromAgreeing` | d1b2c01: restless laptops also sign a lean proposal. |

Why the earlier tests missed them:

- The first three bucket faults need a deletion that is cut off or delayed, and then an epoch's end or a month. Reservations were designed to end with
  their epoch, and tombstones to expire. Each design was right alone.
- Reading missed the two that the simulator found, each in one of 400 seeds. After their fix, seeds 1000 to 2599 of `TestSeeds`, 1000 to 1074 of `TestNights` and 1000 to 1399 of `TestLiars` passed.
- The era tests planted a policy after one revocation, when the only earlier era is the thief's own.
- The colluders' property test has one roster, which every laptop sees at once. Two of the three roster faults need nodes that know different things.

## What stands

These were found by reading, but for the second, which a test showed.

| Gap | Why it stands |
|---|---|
| A revoked device and one lying seat can overwrite or delete. The manual said that it took a majority. | Records carry the member's signature: see [why](dating-records.md). The manual is corrected. |
| A thief can write a policy that claims era 900. The bucket then cannot be listed or written. | A malformed policy does the same, and the thief could delete everything. A rule for this one form would close nothing. |
| After a rescue, a laptop that was off for over 30 generations can bring back an object whose tombstone has expired. Its blocks are gone. | A rescue cannot tell that record from one that only the lost seats had. |
| A guest who revokes a device writes under a key that the thief has, until the bucket's owner next runs. | Only the owner can draw a key. |
| Settling by hand makes seniors of all whom it admits, and most seniors can settle in person. So keepers who settle a list unread can hand the cooperative over. | It takes the keepers of most homes. |
| While colluders force lean weeks, an admission needs six seniors to settle. | It is in force meanwhile, and their expulsion can settle. |

## Examined, with nothing found

| Part | What was traced |
|---|---|
| Recovery from the phrase | The chain is a function of the phrase, so a lost, doubled or stale era costs at most a `device rekey`. A crash between the two writes of a renewal leaves a key that seals nothing. Two revocations at once are reported. |
| Released data | No test joined an upgrade to a revocation. `TestUpgradeOneNodeAtATime` now revokes in the middle of a multipart upload to a bucket that a release shared, and recovers from the phrase. It passed at once, for both releases. |
| Expiry | Tombstones against former seats' copies, offers, seat changes and snapshots; idle copies against a seat's return and parking. |
| Mending | A partition that loses records at each step of a seat change; a commit whose last fsync fails. |
| Listings and early fetches | A snapshot against a closing and a floor. Early bytes are used only if the confirmed record names the same blocks and key. |
| Blocks | Every path that deletes one: collection, handing on, spare copies. Receipts from sick disks and stand-ins, and salvage. No deletion rests on a verdict or on presence. A clock can only delay one. |

Not examined: the mesh, the S3 front end, the read planner, juries and trails, and the spin models.

## Tests that had changed

| Change | Finding |
|---|---|
| The simulator counted a deletion as absence, after tombstone expiry failed a seed | **Weaker**: a lost tombstone passed, and any failed deletion could explain a lost record. Now only a tombstone old enough to expire explains absence (3ed9ec4). A host that drops tombstones at once fails 17 of 20 seeds, where it failed 7. Unchanged hosts pass 100 of 100. |
| `TestAFileThatLostItsEndIsSetAside` | **Weaker**: it no longer looked at what the file held. It does again (3ed9ec4). |
| `TestFaultsUnderLoad` uses the lab's generator and check | The same faults and kinds of request. One run each answered 4,221 requests, and 829 before. |
| The guard dropped in 265f5db | Still covered: without the rule, `TestAParkedEpochServesNothingAndKeepsItsDigest` fails. |
| The upgrade tests' timers | Stricter, as hosts now judge and collect between the steps. That old and new nodes work together is no longer promised or tested. |
| One member's share of a disk | Two cases went from 61% to 66% and one from 65%, and two from 83% and 87%. All must now also stay below the room for repair. |
| The lab waits for stand-ins and spare copies | Only after the preload. Spare copies count towards no check, and one that moves is still a violation. That a stand-in had a block in time is the host's own word. |
| `TestFewAwakeHomesHandAPartitionRound` runs two and three awake homes among 9, not 15 | It follows the product: 15 homes now park or refuse there, for the morning's sake. |
| A third copy after the second holder sleeps | Three cases for one. The limit is 45 s, and was 30, because the product now waits 35 s. |
| Two tests of a deletion that is taken back are gone | No deletion is taken back now. `TestAPausedDeletionLosesNoWrite` and the bucket histories cover the verdict. |
| The witness demands parking only in a new, slower night (1017a20) | It had seen none in its faster one. That check only shows that parking was tried, and every promise is still judged in both. So after a fast evening, partitions may not have parked. |
| The witness lets a reader's DELETE through an earlier release succeed | Version 0.1 answers so for an absent key. If such a deletion takes effect, it is still a lost write. |
| The witness's disk scenes excuse garbage from a third copy (fb4a76d) | Stricter on the whole: they now also cover live blocks that were in fewer than two other homes, and blocks written during the fault. |
| `TestLiars` gives the devices that race for a bucket one answer before the faults (39f8c85) | Its other gateways always had that. So no seed covers a gateway that has heard nothing and reaches only lying founders, which the manual lists as a gap. Seed 5178 had failed once, with a run of false NoSuchBucket answers that fits that cause. It did not recur, so the cause is unproven. |
